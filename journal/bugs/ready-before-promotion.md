# A rolling restart stopped the cluster after a voter had copied its data

Found by an independent tester (a model).

**How it showed.** One of three nodes was down for longer than the log retention. After its copy, `/readyz` answered 0.3 to 0.7 s before its promotion. A script then stopped the next node, and nothing committed until that one returned.

**Cause.** Readiness waited for the recovery gate of a voter, but a voter that copies is demoted first.

**Fix.** A node that can vote and begins to serve beside exactly two voters is ready only once it is promoted. Four voters tolerate a stop, so there it does not wait.

**Cost.** Such a node is ready up to 10 s later. The wait ends then, because the sequencer may never promote it, for example if it is small. [A later fix](ready-with-one-voter.md) raised that timeout.

**Test.** `PromotionMonitorTest`. It tests a new class, so only the tester's script was seen to fail without the fix.
