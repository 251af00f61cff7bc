# Clients of a leader that could not commit waited without an error

Found by an independent tester (a model), with `COPY FROM`.

**How it showed.** One of three voters was killed, and another was [behind the log retention](purged-voter-stops-writes.md). If that one answered within 2 s, every kind of write and some reads got no answer for over
two minutes. If it answered later, all of them failed with `57P03` after 30 s. The kind of statement made no difference.

**Cause.** An origin has timeouts only while it has no session. The lagging voter's answers kept the leader in its term, so the sessions stayed open although nothing could commit.

**Fix.** Once the leader has uncommitted batches, and no majority has taken any part of them for 15 s, the sequencer closes all sessions. A new one opens only with a commit. After 30 s more, a commit that was sent fails with
`40003`, and any other request with `57P03`. A slow transfer counts as progress. A `COPY` whose staged rows were in flight [gets `57P03`](staged-write-waits-twice.md), because it cannot have committed.

**Rejected.** A timeout in the open session would keep strict reads available. A client could then get `40003`, look for its transaction, find nothing and repeat it, and both would commit when the third voter returns.

**Cost.** Strict reads also fail in that state, as they do without a leader, and so they do while a majority of the voters has full disks. Row locks end with the sessions.

**Test.** `PurgedMajorityTest.requestsFailWhileTheLeaderCannotCommit`
