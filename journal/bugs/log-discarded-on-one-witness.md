# Voters deleted their intact logs on the answer of one peer

[Storage generations](../storage-generations.md) have since replaced the quorum rule, and the deletion before the copy.

Found by an independent tester (a model), in the [previous fix](read-error-discarded-log.md).

| How it showed | Cause | Fix |
|---|---|---|
| Two of three voters, or an only voter, had `EIO` for 15 s after a restart. They deleted their segments, the remaining node failed during the copy, and commits were lost. | One peer sufficed, for any number of voters. | A voter deletes a segment that its shards need only if a majority of other nodes, at least two, have applied it. One peer suffices if the file is missing, or reads whole without an I/O error and is corrupt. |
| After 5 minutes of damage, a node deleted an archive's intact unread log. | Archives and joiners had the same kind of pin. | Damage never overrides an archive's pin. The node warns, and names `log release`. |
| One unresponsive member stretched 10 s to 125 s, and 5 minutes to about 70. | `LogRepairer` counted rounds, and each waited for that member. | It measures elapsed time. |

**Cost.** With a permanent I/O error in log that the peers lack, an only voter beside one replica does not serve, nor does one of three voters while another is down.
A node whose damaged segment a stopped archive pins waits for the archiver or for `log release`, even beside a healthy majority.

**Tests.** `DamageDiscardTest`, and `SegmentedChangeLogTest.discardWithoutAQuorumKeepsASegmentThatIsIntactAgain`.

## Open

Neither change was attempted. Both bugs have expected failures, which the README lists.

- The deletion still precedes the copy of the shards, because a purged log is what starts the copy. Keeping the file would need a way to add it to the log again.
- The log records only the first damage of a segment, so a later entry is not requested although a peer has it. A repair writes in place, and that entry's offset is unconfirmed.
