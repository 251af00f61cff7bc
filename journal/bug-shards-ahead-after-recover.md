# A survivor's shards wait for the log to reach their discarded position (open)

Found by rerunning the script of [a related bug](bug-recover-accepts-log-behind-shards.md) with a second survivor.

One survivor's log was cut before its shards, which were at 222. `recover` continued from an intact survivor at 172, and the cluster served. The first node stayed in
`CATCHING_UP` while the cluster was idle. It serves none of the discarded commits, and copies the shards again once new commits pass 222.

**Cause.** Shards can be ahead of their log after a power loss, so apply waits for the log before it compares the hashes. Only the end of the log is compared with
the history of the recovery.

**Not fixed.** A fix would discard shards earlier, on the evidence of their position alone. None has been tried.

**Test.** `DamagedSurvivorTest.survivorWithShardsAfterTheKeptPositionServesInAnIdleCluster`, an expected failure.
