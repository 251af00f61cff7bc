# `COMMIT` succeeded after `recover` had discarded the transaction

**Found by.** An independent tester (a model), in 2 of 2 runs. The other three cases below were found by reading.

**How it showed.** A replica lost the reply to a commit, received the commit through its tail, and was cut off. `recover` continued from a voter that
lacked it. When the link returned, the client got `COMMIT`, and the row existed nowhere.

**Cause.** The origin decides a commit without a reply by a scan of its own log, through the position at which the next session began. It compared
positions only, so it took the answer from the discarded log.

**Fix.** A scan ends only at a batch of the session's history. Batches chain by hash, so all that it has read is then part of that history. A discarded
log has no such batch, and its reset or the timeout gives `40003`. A commit that was first sent beyond the new session's start position needs no
scan, and gets `40001`. The same mistake was in three more places:

| Case | Now |
|---|---|
| A scan that began before the recovery finished after it | The first session of a new history restarts it. Its result is also dropped once the view shows the recovery. |
| A commit was absent from the old history and waited to be sent again. It got `40001`, although a recovery from a former leader can keep it. | It is scanned for again. |
| The clone detector compared positions of the discarded log with one of the new history, and fenced the node for its own commit | It ignores batches from before its last session's history. |

**Failed attempt.** Without the rule for the start position, `valueFromTheDiscardedRecordsIsNeitherCommittedNorRead` got `40003` instead of `40001`.

**Cost.** A commit in flight on a node whose log is discarded can get `40003`, also where `40001` would have been true. A node that has not yet heard of the
recovery can still pass on an acknowledgment from before it, as a delayed packet can.

**Test.** `ForcedRecoveryTest` of the module `transaction`: `commitThatOnlyADiscardedLogHasIsNotAcknowledged` and four more failed before the fix.
`logThatFollowsTheRecoveryDecidesTheCommit` checks that other nodes still report success or `40001`.
