# A survivor's shards waited for the log to reach their discarded position

Found by rerunning the script of [a related bug](recover-accepts-log-behind-shards.md) with a second survivor.

One survivor's log was cut before its shards, which were at 222. `recover` continued from an intact survivor at 172, and the cluster served. The first node stayed in
`CATCHING_UP` while the cluster was idle. It served none of the discarded commits, and copied the shards again once new commits passed 222.

**Cause.** Shards can be ahead of their log after a power loss, so apply waits for the log before it compares the hashes. Only the end of the log is compared with
the history of the recovery.

**Fix.** A barrier follows every commit from before its request. In a cluster that has had a recovery, `ReadyBarrier` rejects a shard whose unconfirmed cursor, read before that request,
is after the barrier. The hash comparison would have rejected it later in the same way, and its files stay until another node offers the shard. No cost is known.

**Test.** `DamagedSurvivorTest.survivorWithShardsAfterTheKeptPositionServesInAnIdleCluster`.
