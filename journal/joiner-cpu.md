# A joiner's CPU

## Problem

The first run of 20 joins on separate 4-core machines took 58 s for most joiners and 85 s for the slowest, for 9.1 GB.
The guess had been that the disk or the network would be the limit. Neither was: the joiners had 0.6 idle cores.

| Cores on a joiner at about 160 MB/s | |
|---|---|
| Network tunnels and interrupts (the environment's) | 1.6 |
| Checksum and `pwrite` | 0.6 |
| JIT compiler | 0.35 |
| Netty | 0.3 |
| Apply | 0.2 |

CRC32C runs at 49 GB/s, so the 0.6 was the write: allocating page cache, which in a virtual machine also faults in the
host's memory. The same cause made the disk probe report 153 to 270 MB/s on fresh machines, and over 1,000 MB/s later.

## Options

1 MiB writes, synced every 8 MiB, CPU seconds of the whole machine per GiB, on three ordinary machines and the slow one:

| Write | Ordinary | Slow |
|---|---|---|
| Buffered | 0.86 to 1.25 | 2.14 |
| Buffered, dropping synced pages with `fadvise` | 0.70 to 0.96 | 1.41 |
| Direct | 0.14 to 0.26 | 0.26 |
| Direct, preallocated | 0.14 to 0.15 | 0.35 |
| Buffered again, on memory that was just used | 0.37 to 0.49 | 1.05 |

Direct writes alone would make every relayed chunk a disk read. But a joiner relays mostly the twentieth that it got
from the source. Those chunks are written buffered and announced as cached, peers prefer cached holders, and all others
are written directly. The verification at install reads directly too, or it would fill the cache after all.

## Gain

20 joins, 7.2 GB, 15,000 txn/s, single runs on the same machines:

| | Median joiner | Slowest joiner | Cores in the write |
|---|---|---|---|
| Buffered | 42.2 s | not done after 48 s | 0.7 |
| Direct | 27.8 and 26.8 s | 33.5 and 29.8 s | 0.25 to 0.35 |

Separately, ZSTD instead of LZ4 cut the snapshots of the same rows from 9.1 to 7.1 GB (journal/rocksdb-settings.md).

The cost: a new replica's first reads go to the disk. What remains on a joiner is mostly the tunnels, 2 of 3 busy cores.

## The tail and the benchmark itself

Thread times of 20 joiners on one machine, 23 CPU seconds each, showed two costs that are not the copy.

**The benchmark's polling.** It opened a JDBC connection to each joiner every 10 ms, which cost the SQL thread 2.3 s, besides
compilation. It now polls five times less often until 90% is copied, and at most 1,000 times a second in all. Fault tests still
poll every 10 ms.

**One packet and one apply pass for each batch.** Nobody waits for a joiner's tail, so it now keeps one poll at its upstream
node and sends the next after 20 ms. CPU seconds of each of four joiners in 20 s at 6,000 writes/s, single runs:

| | Log thread | Store thread | Process |
|---|---|---|---|
| Each batch | 1.70 | 0.67 | 12.1 |
| Coalesced | 1.06 | 0.37 | 10.9 |

It made no visible difference to time to serve on one machine ([shared-machine.md](shared-machine.md)).

My first version took a reply of exactly 128 KiB as the sign that more was waiting. Replies from the cache end at a batch
boundary, so the window never grew. No run on one machine had enough log to show it. At 40,000 txn/s on separate machines the
joiners copied for 29 s and then caught up for 23 s. The sign is now the upstream node's end cursor.

Compilation is the largest remaining item, 5 of those 11 s.

## The probe

Runs beat the probed floor. The probe wrote through the page cache, at 141 to 207 MB/s, and took one 3 s mean of the link,
which gave 122 to 227 MB/s on the slowest machine. It now calls the joiner's own write function, and takes the best 2 s
of 6, because interference can only lower a rate. Letting each machine stop sending for a while would give a stricter bound,
but not the defined one, in which all joiners exchange data.

One of 20 probes on separate machines then received nothing, which cost a whole run. It connected to its peers one after another, and the likely cause is that
the others' data starved its later handshakes. It now connects to all at once; that has run only on loopback.
