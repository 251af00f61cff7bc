# Range deletions that do not stop the apply

## Problem

Beside repeated index builds, write p99 rose from 4.9 to 191 ms. I expected the builds' scans or their large commits to be the cause. A probe of 100 inserts a second into another table, with the times of each statement and each collection,
showed stalls of 640 and 740 ms after `DROP INDEX`, and none above 90 ms during a build (one node, a load average of 80). A wall-clock profile had half of the apply thread's busy time in `writeUnbuffered`.

The [write buffer](write-buffer.md) cannot hold a range deletion, and the deletion must not reach RocksDB before the buffered writes. Every shard gets every range deletion, so the apply thread drained all 16 shards in turn.
Each `DROP`, each `TRUNCATE` and the end of each index build therefore stopped all writes, on every node.

## Options

| Option | Verdict |
|---|---|
| Drain the shards in parallel | A quarter of the stall at best. Not built. |
| Write the deletion ahead of the buffer | RocksDB would hold a state that matches no cursor. |
| Tombstones in the buffer | Every lookup and scan would have to apply them, for ranges that nobody reads again. Not built. |
| **Keep the write aside until the drain reaches it** | The buffer gets its point mutations. A read that overlaps a deleted range drains its shard first, and any other read only checks a list that is nearly always empty. |

The drain starts at once in the background, stops before such a write as it does at a snapshot, and writes it whole with its state. A write with more than 16 ranges, or with rows of more than a 32nd of a buffer, still waits, and so does the ninth in a row.

With the change the same profile has no drain on the apply thread, and the longest stall after a `DROP INDEX` was 60 ms, like those before it at that load.

## What remains

`benchmarks/sql/index_builds.sh` with 512 MiB and 2,000 writes a second, on eight cores that other work saturated, once each: write p99 rose beside the builds from 18 to 383 ms before the change, and from 25 to 85 ms after it
(38 to 176 in another run). **The target of twice is still missed.** The scan copies each row to the heap twice, which caused about three young collections a second of 6 to 25 ms each.
