# A voter skipped purged batches although no other could take its place

**Found by** reading, and reproduced in a simulation only.

**How it showed.** Of three voters, one needed purged batches, and another had paused its appends for lack of space. The leader offered the skip. The first voter would have discarded its shards and
acknowledged commits, with no demotion possible, [which leaves them on one disk](purged-voter-stops-writes.md).

**Cause.** A paused voter refuses batches but answers heartbeats, so it counted in `hasAnsweringMajorityWithout`. A voter with a full disk refuses both, and did not count.

**Fix.** The leader asks the other voters with `consensus.checkDisk`, as it already asked replicas.

**Cost.** Writes wait until the pause ends or a replica can replace the voter.

**Test.** `DiskFaultTest.leaderOffersNoSkipWhileTheOtherVoterTakesNoBatches`.
