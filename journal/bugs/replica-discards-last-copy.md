# A replica erased the last copy of commits that the voters lacked

Found by an independent tester (a model).

After an old image of the voter was confirmed, a replica with later commits refused to serve only while the voter's log still reached its position. After a purge,
a change of voters or an unrelated `recover`, it copied the data again and erased those commits, even if it had refused before.

**Cause.** Only equal cursors showed that two logs agree, and any recovery excused any difference.

**Fix.** Every view has a `TermHistory`: the first position and a random nonce of the last 4,096 terms that had a sequencer, and the kept position of every recovery.
The nonce is needed because an image elects the same term at the same position as the original did. Before a node resets or skips its log, it compares its history
with the sequencer's. A recovery excuses only what follows its kept position. A refusal is stored in `DATA/diverged`, and holds until the histories prove it obsolete.
The first fix kept 64 terms, and discarded an older log unchecked. A log that precedes the history is now refused.

| Rejected | Reason |
|---|---|
| Keep the old directory unless continuity is proven | Every stale rejoin would need twice the disk |
| Drop terms only while all members are live | A restarting only voter passes many terms before it notices a stopped replica |
| Store the terms in the log's manifest | A node that copies its data does not inherit them |

**Limits.** A node cannot tell if its lost commits all precede the upgrade to this release, or lie at positions that the
other history fills with the first entries of terms that never had a sequencer, one position for each.

**Cost.** Views have version 3, and grow by about 20 bytes with each election, to about 90 KiB. A node that has missed 4,096 elections and their log must be emptied.

**Tests.** `TermHistoryTest`, `DiscardCheckTest`, and the `replica...` tests of `HistorySimulationTest` with `staleReplicaRejoinsAfterManyElections`.
