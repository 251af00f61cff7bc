# A restore to a time before `finalize` was finalized

**Found by** an independent tester (a model).

**How it showed.** With no commit between the time and the finalization, the result had the new cluster version, and 0.4.0 refused it.

**Cause.** Only a commit ended the replay, because a clock that was ahead can have stamped any other batch.

**Fix.** Other batches at or after the time are replayed only if a batch with an earlier time follows.

**Test.** `LogArchiveTest.replaysABatchWithoutACommitAfterTheTimeOnlyIfAnEarlierTimeFollows`.
