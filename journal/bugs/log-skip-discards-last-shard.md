# A voter that skipped purged batches discarded the last copy of a shard

Found by reading, and then shown in the simulator.

**Symptom.** Two of three voters were behind the leader's log, and the leader had lost a shard. One voter skipped to the leader's position and discarded
all its shards, although no node had a current copy of the lost one.

**Cause.** A reset of the log first asks the other members for a copy of every shard. The skip made only the check of the term history.

**Fix.** The skip makes both checks, at the leader's last commit, and is repeated until they pass.

**Failed attempt.** At first only open shards counted. After a restart of all voters the leader opens none before a commit, which needs the skip, so writes never resumed. The verified shards
on the leader's disk now count too (`PurgedMajorityTest.continuesWithoutRecoveryAfterARestartOfAllVoters`).

**Cost.** One round trip before a skip. While no node has some shard, the cluster does not commit; no node could serve then anyway.

**Test.** `PurgedMajorityTest.skipsNoLogWhileTheLeaderLacksAShard`
