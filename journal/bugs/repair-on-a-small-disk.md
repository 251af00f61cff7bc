# A repair on a nearly full disk discarded intact shards, or stalled

Found by an independent tester (a model), on real processes, after repairs [began to keep the old shard](repair-deletes-files-before-replacement.md).
In the first three cases a replica got `EIO` for one or two seconds, and no file was damaged. The fourth was found by reading.

| How it showed | Cause |
|---|---|
| With space for 2.5 of 16 shards, one was discarded. Its source was then lost, and `recover` refused (2 of 2 runs). | Admission used the old sizes, and the space check the source's. Any shortage then discarded a shard, although a second download could have waited. |
| Under writes, 8 of 16 shards were discarded, and the repair stalled until a restart (2 of 3 runs blocked). | A closed shard pins the whole log. Neither a discard nor the release of the log reached those queued behind the 8 running copies. |
| A repair waited for disk space until a restart (5 of 5). | With an unreadable inventory, the old files counted as 0 bytes, so their discard seemed useless. |
| Without a source, an intact shard stayed closed beside a damaged one. | The damaged shard's copy kept the only admission, and only an admitted copy tried to reopen. |

**Fix.**

- After a shortage of 10 s, `SnapshotCopier` verifies and reopens the closed shards, including the queued ones, and suspends all repairs but one.
- Only a further shortage discards. If it needs the log's space, all shards that are still closed are discarded together, each once it has a snapshot.
- Old files are measured without their inventory, and again during a shortage if that has failed too.
- A copy that waits for admission reopens its shard if no node offers it, and releases its own log pin during a shortage.

**Cost.** A discard can come 10 s later. A suspended repair loses its download, and a restarted one its incomplete files. More than 8 shards can be in flight after a joint discard.
Damaged shards are [still discarded](repair-deletes-files-before-replacement.md#limits) if nothing else frees the space.

**Tests.** `RepairDiskSpaceTest`, with one test for each case.

## A cached space check let a fast copy pass

The copy checked the disk every 500 ms. Once the request window grew faster, `SuccessorGenerationTest` and `RepairDiskSpaceTest` failed:
the first check knew only one shard's manifest, or preceded the loss of space, and whole shards were requested before the second.
At 1 GB/s a period is 500 MB, against a reserve of at least 64 MiB. The check (one `statvfs`) now runs at each tick of the scheduler, every 25 ms,
and before each download's first claim. The descriptor count and the release of a pinned log keep the longer period, because they cost more.

That fix exposed two more faults. A download's first check still counted its shard's old files as reusable, and so always passed.
And the simulated disk charged the holes of a partial file, whose chunks arrive out of order, so a copy that fitted saw them both as used and as missing,
and waited forever. Earlier copies had filled the holes between two checks. The simulated disk now has sparse files, as ext4 and XFS do.
