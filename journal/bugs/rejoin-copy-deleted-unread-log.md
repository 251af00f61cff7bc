# A restarted replica deleted unread log to copy instead of replaying

Found by an independent tester (a model). With the archiver stopped, the voter was replaced, and `node remove` accepted that because a replica had the
unread log. That replica was down during 200 MB of updates. After its restart, `log archive` exited with 5: the archive had a gap.

**Cause.** `RejoinPlanner` [chose a copy](../rejoin-choice.md) by its cost alone. A copy resets the log regardless of the archives' pin.

**Fix.** A node replays if that pin precedes the end of its log. A copy that is required, because no peer continues the log, still resets it.

**Cost.** Such a replica replays a long backlog although a copy would be faster. That also applies if a peer has the same log.
The fix caused [a regression with a running archiver](stale-archive-position-prevented-copy.md).

**Test.** `RejoinSimulationTest.replicaReplaysALongBacklogIfAnArchiveHasNotReadItsLog`.
