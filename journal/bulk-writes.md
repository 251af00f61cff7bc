# Bulk writes

**Problem.** Loading 12.9 GB took 341 s on twelve machines and 78 s on one. The target was a third of that. It is **missed**.

## The limit is one TCP connection

Twelve 8-core VMs with a tunneled network, five voters, TLS, 1.1 GB a load, single runs:

| Load | Seconds |
|---|---|
| 8 connections to the sequencer | 23.1 cold, 20.6 warm |
| 32 connections to it | 23.5 |
| 24 connections to twelve nodes | 24.7 |
| `shop`, 48 connections to twelve nodes | 25.6 |
| 24 connections to the sequencer, in a new cluster with other voters; 6x the append window, 16 batches in flight, 90 MB of lag, 1 MB tail replies | 17.9, 15.7 |

I expected too few loaders or too small a window. But no thread exceeded 0.6 cores, and all four sockets to the voters had
3.5 to 4 MB queued. Every node received about 35 MB/s of log, and 37 to 41 with the larger windows, part of whose gain is only
a backlog that the load no longer waits for. Plain TCP from the sequencer's machine to four others, in MiB/s:

| Connections to each | Rates |
|---|---|
| One, three runs | 34 to 36 for the slowest; 93 to 103 for the fastest; 254 to 275 in all |
| Four | 68 to 124; 381 in all |

Flow control paces bulk commits by the slowest voter, and the log has 0.67 bytes for a logical byte. So the limit is
35 / 0.67 = 52 MB/s, which the load reaches. The target needs 76 MB/s on every link.

| Option; none was built | Estimate | Cost |
|---|---|---|
| Zstandard instead of LZ4 for large batches | 1.3x | About 220 MB/s on the sequencer's thread, which every purchase would wait for |
| Pace by the majority | 2x | The slowest voter falls behind without bound |
| Appends striped over four connections | 1.9x | Reordering in consensus and in the tails; no gain where one connection fills the link |

## On one machine

Release 0.2.0 against a434587, alternating on an idle 32-core VM. Seconds of each run; `benchmarks/sql/bulk_writes.sh` with
three nodes and a million rows.

| | 0.2.0 | a434587 |
|---|---|---|
| 1,000-row inserts | 11.0, 9.6, 9.6 | 10.1, 10.8, 10.7 |
| `COPY` | 2.2, 1.9, 2.0 | 1.9, 1.9, 2.1 |
| `ADD PRIMARY KEY` | 5.7, 5.2, 5.0 | 5.4, 5.5, 5.7 |
| `ADD UNIQUE` | 4.8, 4.1, 4.0 | 3.1, 2.9, 2.9 |
| `ADD FOREIGN KEY` | 2.8, 3.2, 2.9 | 3.8, 4.2, 3.7 |
| `workload init` of 1.1 GB, twelve nodes | 18.7, 18.3, 17.7 | 15.1, 16.2, 21.4 |

On a busy machine the online primary key had seemed eight times faster (29 to 3.4 s, after a unique index, with different
background loads). Here it is not faster: online changes gain size and concurrency, not speed. The foreign key is slower, probably because
one transaction read each of the 100,000 parents once, and batches read it again.

Batched uniqueness checks were not built. RocksDB's multi-key read saves about 1.5 of a row's 30 us, and the profile of the
inserts is flat: of the Java samples, 18% check the unique index, 9% the primary key, and 11% prepare the commit.
