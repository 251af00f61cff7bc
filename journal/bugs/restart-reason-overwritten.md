# `lastRestartReason` named an effect instead of the cause

Found by `RejoinSimulationTest`, after an unrelated change had shifted its schedule.

**Symptom.** A replica decided that copying was faster than replay. Its status then said that the log of one shard was purged, and
counted seven restarts.

**Cause.** The node resets its log for the copy. Shards that were still being opened then found no log after their cursors, and
each was reported as a restart of its own.

**Fix.** From the loss of the tail until the first shard is installed, a lost shard is not counted again.

**Cost.** None.

**Test.** `RejoinSimulationTest.replicaReplaysAShortBacklogAndCopiesInsteadOfALongOne`.
