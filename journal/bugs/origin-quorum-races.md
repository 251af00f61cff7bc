# Two races left a commit to the sequencer although its origin could count the majority

Found by `OriginQuorumTest` with other seeds than its own.

**Symptom.** With the followers' links to the leader cut, 4 of 60 seeds did not acknowledge or publish a commit that a majority
had on disk. That is a delay, and never a wrong answer.

**Cause.** A follower that counted the majority before its own append arrived forgot that count. And a follower chose whom to
notify before its fsync, so it missed an origin whose first poll came during it.

**Fix.** `RaftNode` keeps the counted entry until its log reaches it. If `AcknowledgmentPublisher` does not know a batch's
origins, it lists the pollers after the fsync.

**Cost.** None.

**Test.** `OriginQuorumTest.followerPublishesWhatItHasCountedAndStrictReadsCoverIt`, which now runs 60 seeds, the former one among
them.
