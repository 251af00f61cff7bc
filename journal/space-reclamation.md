# Freeing the space of dead rows

## Problem

RocksDB chooses compactions by bytes. Tombstones and shrunken rows are tiny, so 200 MB of deleted rows stayed on disk and in every copy. Its own remedy weighs a tombstone by the mean value of the whole family, which fails for wide rows beside
narrow ones. Rows that a long reader had kept in the last level stayed forever, because [we turned off](compaction.md) the rewrite of that level. A dropped table waited until it was a quarter of its shard, and `VACUUM FULL` did nothing.

## Options

Only the last was built. The costs of the others are estimates.

| Option | Verdict |
|---|---|
| Turn the last level's rewrite on again | Rewrites every file of a bulk load once more, and ends its reuse |
| Count deletions for each relation as they are written | Needs stored counters, and misses shrinking updates and the long reader |
| Scan a file's range, and compare live with stored bytes | Exact, but about 1.6 us for each inserted entry, which is as much as all other background work |
| **Estimate from the files' metadata** | No state, so it survives restarts and copies. It reads the files' properties at most once after an open. |

A file that overlaps no older one is compacted if the entries above it are a quarter of its own. Puts count only if they are under a quarter of the size of the rows below, or if the family has been idle for 45 s. Counting all puts would be simpler,
but would compact `audit`, which only grows, ahead of its time. My first rule for idleness was 10 s, which is shorter than a row waits in the write buffer.

A long reader leaves a mark: compaction clears the sequence numbers that every snapshot sees, so a bottom file with both cleared and other numbers was written beside an older snapshot. A file that was only moved has no cleared ones. So files from the time
of a long reader are rewritten once, whether or not they hold dead rows.

`VACUUM FULL` logs a range deletion in a reserved relation. That reaches every shard of every node without a new kind of mutation. In the table's own relation it would have conflicted with its writers, and `log dump` would have shown a truncation.

## Result

One shard with 192 MiB of wide rows, 90% of them deleted, then `VACUUM FULL`: 22 MiB, where it had kept its size. `SpaceReclamationTest` shows the same without `VACUUM FULL`.

## What failed

- `kForceOptimized` skips files that are newer than the request. A compaction that had begun beside the reader produced such files, with 26 MB of dead rows. The reclaimer uses `kForce`, which rewrites the live rows of its range twice.
- `getPropertiesOfTablesInRange` returns a `long[]` as a `Map` in the Java binding.

## Inserts that counted as overwrites

With [column families](column-families.md), a static table's family is idle while the shard is busy. The last files of a concurrent load overlap, so the rule for idle families took their rows for overwrites:
each replica [rewrote 105 MB](compaction.md#static-rows-that-were-compacted-during-the-joins) of 730, freed 0.2%, and lost the reuse of those files.

Such puts now count only if one of 32 keys of the newer file, evenly spaced over the overlap, is also in the older file. Only pairs that would cause a compaction are sampled, each once, and at most eight in a search.
A higher threshold would have been simpler, but would leave the dead rows of a small table in a large family. An exact count would read both files whole.

## What remains

The estimate counts entries. If 1% of a table's rows hold most of its bytes and only those are deleted, it takes `VACUUM FULL`. So do versions that were kept for the younger of two long readers, in a file with nothing older.
The sample can miss overwrites in a file that also has inserts, if the keys are unevenly distributed.
