# Retention slots

## Problem

Three readers need log beyond the retention, and each had its own rule.

| Reader | Mechanism | Defect |
|---|---|---|
| Archive | Reports to every node, a file on each, and gossip of positions and releases (430 lines) | A release had no order against a report, so a returning node [undid it](bugs/stale-archive-position-purged-log.md). |
| Joiner | Pins in the memory of two sources | Lost when they restarted. |
| Voter | None | It fell behind the retention, and then needed a copy. |

A change feed would have been a fourth, and must be served by any node.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where slots are | Rows in the shards; a new record type; the membership view | The view. A node needs its pins before its shards open, and while it has none. The view is already in the log's manifest, in a joiner's first answer and in `recover`; a record type would need all three again. Each change logs the whole view, so changes must be rare. |
| 200 joiners | Each commits its own position; they report to the sequencer | Reports, and one view every 10 s for all. A commit each second from each would be up to 200 views of 27 KB a second, as much as the sale's whole log (calculated). |
| An idle log | Each owner avoids the loop; the sequencer does | An advance is a record, which the owner reads and then passes. The sequencer ignores an advance if only views follow the slot's cursor, so no future owner can get this wrong. |
| The lag metric | The slot's cursor; reports | Reports, in memory only. A slot is up to 5 s old and never includes its own record, so its lag would never be 0. They also show `log release` which archivers run. |
| Owner epoch | A counter; a random ID | Random, and stored in the archive before its use. Two clones count to the same number, and an assigned epoch that a crash loses makes a restart look like a clone. An acquisition names the last 64 epochs, because `recover` can return the slot to one. |
| A voter's slot | Always present and advanced; only while it lags | Only while it lags, so a healthy cluster commits nothing. The log can outrun a voter only by commits of a majority without it, which commits the slot too. |
| Its bound | The disk's, as for archives; the shards' size | The shards' size, beyond which a snapshot is less to transfer. With the disk's, a dead voter of three would fill three quarters of both others. It does not delay the discard of damage, which that voter may be waiting for. |
| Doubt after `recover` | Read the log at the cursor's hash; compare with the term history | The history, which is in the same view, so every node answers alike without a read. An advance from or to a doubtful cursor has no effect: only an owner that has found the divergence acquires the slot again. |
| The old files | The latest position of any node; the earliest | The earliest, until the archiver's first run replaces it. An archive can move back. |

**Wrong guess.** The first draft had every node keep every slot. One joiner that died during its copy would then have cost all nodes, voters included, a day of log: 475 GB at the sale's rate.
A slot now names its holders, and a joiner chooses two as before.

**Found by an existing test.** A starting node accepts calls for any cluster, so the old cluster's archiver reached a restored node at the same address, and its higher position hid the
new cluster's lag. Reports and changes now carry the cluster ID.

**A limit that was not acceptable.** `recover` from a node that had missed a slot's creation lost the slot, although the running archiver had reported to that node; an earlier reproduction
got its gap again. Such a node now stores a provisional slot. It commits it only after a recovery, because committing it always would again let a returning node undo a release.

**For a change feed**, add a kind, `Acquire` with the present owner's epoch when a consumer connects, and `Advance` at its confirmations. `SlotCursor.isInDoubt` and a read at the cursor give its two errors.

## Costs and limits

- A release is a commit, so at first it needed a majority. With one voter dead, one lagging, and a damaged entry that a stopped archive pinned on the third, the majority in turn needed the release, and only `recover` restored writes.
  A node that cannot commit a drop now stops pinning that slot, and retries. It keeps that only in memory, so that no returning node undoes a later acquisition.
  That alone did not restore writes, and the same steps without an archive stopped too: a restarted node pinned its whole log for earlier downloads until it had registered, which is a commit. That pin now ends when all shards are open and no download exists.
- A node that is down from before the upgrade until after a release imports its old file, and the slot has to be dropped once more.
- An archiver whose first run ends before a majority answers has no slot. It warns meanwhile.
- The epoch does not replace the [check of an archive's location](bugs/copied-archive-shared-id.md), as the design had hoped. A clone that starts while the original is stopped has the latest epoch, so without that check
  every `cp -a` would take the original's slot. It replaces the comparison of positions between running clones, and also tells an original that returns later. An exact clone whose original never runs again is a move.

**Tests.** `SlotTableTest`, `RetentionSlotTest`, `RetentionTest`, and `ArchiveTest.anArchiveAndItsExactCloneGetASlotEachThatOnlyAnOperatorDrops`.
