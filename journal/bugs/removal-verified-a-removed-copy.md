# `node remove` accepted the intact log of another removed node

**Found by** a new unit test of the removal guard.

**How it showed.** The only remaining node had a damaged unread entry, and two other nodes were being removed. The guard allowed the removal, which would leave a permanent gap in the archive.

**Cause.** The comparison of bounds excluded the nodes that are being removed, but [the verification](removal-counted-unusable-log.md) accepted their copies.

**Fix.** The verification excludes them too.

**Cost.** None.

**Test.** `RemovalGuardTest.countsNeitherAnEarlierReadNorTheCopyOfANodeThatIsBeingRemoved`.
