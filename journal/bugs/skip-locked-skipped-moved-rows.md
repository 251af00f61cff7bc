# `SKIP LOCKED` omitted free rows after a large transaction

**Found by** an independent tester (a model), twenty minutes after the change that caused it. No release had it.

**How it showed.** With one connection and no fault, 93 of 4,358 ordered queries omitted a committed row in the seconds after a staged load.

**Cause.** [For speed](../skip-locked-latency.md), the sequencer reported a candidate with an uncommitted write as locked. The node's own writes take the same
path: after a large transaction has committed, it moves each staged row to its table's key, and `verify` rewrites rows too.

**Fix.** That rule is removed. Such a candidate is reported as changed, and the statement reads it again. Excluding the node's writes from the rule
would keep its gain of about a fifth on `hot-event`, and is [untested but built](../skip-locked-latency.md#measurements).

**Test.** `LockingTest.candidateWithAnUncommittedInternalWriteIsChangedAndNotLocked`.
