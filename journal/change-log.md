# Change log: write behind, a sync mark, repair in place

## Problem

Every committed batch passes through the change log before it is applied or relayed, so any disk stall in an
append adds to the latency of strict reads and to every hop of the relay tree. Yet the log does not make
commits durable; consensus has done that. It must only never be wrong. (That still holds for replicas. A voter's
change log has since become its Raft log too; see [raft-core.md](raft-core.md).)

## Write through or write behind

Latency of `append` for 12 KB batches at 800 a second, three alternating runs of 5 s. Write-through was
emulated with a cache of one byte, which makes each append write. Neither variant waits for fsync. The VM's
one disk and 32 cores were heavily shared (load average up to 98).

| Variant | p50 µs | p99 µs | Maximum ms |
|---|---|---|---|
| Write through to the page cache | 90, 79, 47 | 4,880, 4,288, 629 | 37, 32, 14 |
| Write behind | 10, 2, 3 | 194, 28, 39 | 45, 13, 0.8 |

The maxima do not separate the variants on so loaded a machine; the p99 does. Write behind was chosen. Its
cost: SIGKILL now loses the end of the log as power loss does, so a shard can be ahead of its own log after a
restart. That case had to work anyway, and is now exercised by every crash test.

With 1 MiB batches the log took 531, 1,500 and 953 MB/s including fsync, and with 64 MiB batches 871 MB/s.
Opening a log of 1 GB took 9 to 12 ms.

## Telling a torn write from damage

Stopping at the first bad checksum would silently shorten the log when an old byte changes, and a voter's
Raft log has been purged on the strength of that log. So a manifest records the synced size of every segment.
Beyond it, a bad entry is cut. Before it, the entry is damage. A batch is the same bytes on every node, so
repair is an overwrite at the same offset with a peer's copy.

The manifest also removes the need for reading segments at start. An [index file](segment-index.md) has since replaced the sparse index in memory.

## The membership view must not be older than the log

Persisting the view before each batch that changes it would put two fsyncs in the append path, about 60 times
during 20 joins. Instead the manifest carries the newest view, and recovery, which scans everything after the
mark anyway, picks up later ones.

## What the tests found

The power-loss test stops at a random disk operation and keeps a random subset of unsynced directory entries.
It found that purging deleted several segments without syncing the directory: a later deletion survived without
an earlier one, and the hole looked like damage. Each deletion is now synced. Files are deleted before the
manifest is rewritten, because a full disk must be able to purge.
