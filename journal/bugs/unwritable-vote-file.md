# A voter that could not store its term stayed ready

Found by an independent tester (a model).

It answered `/readyz` with 200, although each of its responses to the leader failed. A rolling restart then stopped all writes.

**Cause.** The failure was only logged. And a deleted `DATA/consensus` was never created again.

**Fix.** A failed write of the vote, or one that takes 10 s, is a disk problem like the log's: the node says so, is not ready, and neither votes nor leads. It repeats the write every
500 ms, and creates missing files.

**Cost.** None.

**Tests.** `DiskFaultTest.voterThatCannotStoreItsTermSaysSoUntilAWriteSucceeds`, and `voterCreatesItsDeletedVoteFilesAgain`.
