# A write behind a failed `BEGIN` committed by itself

`DamagedFilesTest.damagedShardOfAVoterIsCopiedAgainAndNeverRead` once found a transaction on all nodes that its client had recorded as aborted. The attempt began 40 ms before its node resumed serving after a repair, on which earlier connections were still open.

**Cause.** pgjdbc sends `BEGIN` as a simple query, and the first statement behind it without waiting. A node that did not serve refused `BEGIN` with `57P03`, which left the session outside any block.
If the node resumed between the two messages, the statement ran as an implicit transaction and committed, while the driver threw the error of `BEGIN`. That run did not record the SQLSTATE, so this is the one explanation found that fits, and a test reproduces its effect.

**Fix.** `BEGIN` checks neither the read gate nor a lost advisory lock, like `COMMIT` and `ROLLBACK`. The next statement checks both, and its error fails the block.

**Test.** `ReportedOutcomeTest.writeBehindABeginDoesNotAutocommitWhenTheNodeResumesServing`.
