# A read error made a node delete its intact log

Found by an independent tester (a model). An only voter restarted, and reads of its log failed with `EIO` for 3 s. Its replica had joined after the segment began, and lacked the last 50
commits. The voter deleted the segment after 40 ms, the commits were lost, and no node served again. Two of three voters did the same. Beside current peers, the error cost an archive's unread log.
0.3.0 has the bug too.

**Cause.** An I/O error counts as damage, which after a restart is placed at the segment's start. `LogRepairer` took `Purged` from a member with the serving flag as proof that this member
could supply the shards, and discarded in the first round. Only a repair or a purge cleared damage. The read-ahead also placed an unreadable block up to 256 KiB too early, before the peer's log.

**Fix.**

- Every round without a repair reads the entry again, and clears the damage and the unrepairable mark if it is intact. After a failed read-ahead, the scanner reads only the requested bytes.
- A discard needs ten rounds, and one peer's answer to `join.describeShards` that all its shards are trusted and have applied this log's committed end. Nothing after that cursor, or after the peer's durable position, is deleted.
- Pins are overridden only while the node's own shards have not passed the damage. Such a node is behind its peer, so no two nodes discard unflushed log on the evidence of each other.
- Log under a revocable pin is discarded only after 300 rounds. The unrepairable mark waits as long if an archive's unread log begins on a peer, because it makes that peer reset its log.

**Rejected.** Comparing the ends of the two logs: the peer's can be unreadable too. Never discarding an archive's unread log: the node would not serve until `log release`.

**Cost.** Damage that the peers have purged heals after 10 s instead of at once, and after at least 5 minutes while an archive or a joiner pins the segment. A longer read error can still cost an archive's unread log.
If no peer has the first of two damaged entries, the second is not repaired, so the segment is discarded.
If no single peer has all shards at the log's end, the node keeps its log and waits. The answer to `join.describeShards` has a new field.

A [later fix](log-discarded-on-one-witness.md) requires more peers, and keeps an archive's log without a timeout.

**Tests.** `DamageDiscardTest`, and in `SegmentedChangeLogTest` the `discard...` and `recheck...` tests and `failedReadAheadIsNoDamageOfTheRequestedEntry`.
