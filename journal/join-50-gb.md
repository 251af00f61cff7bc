# Joining 50 GB under load

## Question

No release had joined 50 GB under load. Does anything in a load or a join grow faster than the data?

## Method

`benchmarks/join_size.py` at 5 and 50 GiB of `sale` (5.4 and 53.7 GB logical), on an otherwise idle VM with 32 AMD EPYC cores and 128 GiB. It compared release 0.4.0 (`2305b3e8`) with `5b5b282c`.

```sh
benchmarks/join_size.py load /dev/shm/source --data-size 50GiB
benchmarks/join_size.py join /dev/shm/source --joiner-directory /var/tmp/joiner
```

Each version loaded each size once, with 16 connections. Both versions loaded at the same time, on 16 cores each. Each run then restarted that node, ran the sale at 10,000 txn/s for 16 s, and joined one empty replica
with `--never-vote`. The versions alternated, three runs each. TLS was on, with `--memory 16GiB --log-retention 2GiB`.

**This is not the reference set-up.** The disk had room for only two copies, so **the sources were on a tmpfs**, where a sync costs nothing and no read is cold. Only the joiner wrote to the disk. With one voter, the latencies
show what a join adds on its source, and not what a commit costs. Written bytes are those of the node's write calls (`wchar`), which include its sockets.

## The load

One run each, until the node was idle. Stolen time is that of all 32 cores.

| | 5.4 GB: 0.4.0 | `5b5b282c` | 53.7 GB: 0.4.0 | `5b5b282c` |
|---|---|---|---|---|
| Seconds | 37.1 | 37.0 | 266.4 | 267.6 |
| Further seconds until idle | 42 | 42 | 15 | 9 |
| The node's CPU seconds | 347 | 340 | 3,041 | 3,063 |
| Written, GB | 11.4 | 11.3 | 126.2 | 126.0 |
| Written for a logical byte | 2.1 | 2.1 | 2.35 | 2.35 |
| Table files, GB | 2.59 | 2.59 | 25.8 | 25.6 |
| Table files | 360 | 338 | 5,094 | 4,856 |
| Peak resident memory, GB | 6.2 | 6.0 | 9.1 | 9.3 |
| Stolen CPU seconds | 200 | 200 | 605 | 605 |

Time and CPU are linear: about 4.8 s and 56 CPU seconds for each further logical GB. From a quarter of the large load on, each GB of log cost a steady 4.5 to 5.0 GB of writes.
The limit is the log and the table files once, 52 GB, so the load writes 2.4 times that.

## The joins

All twelve runs sustained the rate and passed every check, `verify` included. No write was refused, unknown, missing or repeated. The longest backlog was 1 ms, and at most 0.5 CPU seconds were stolen in a join.
CPU time and memory are those until the joiner served. The source's include the sale, which takes about four cores.

| Snapshot | Run | Version | Time to serve, s | Copy, s | Catch-up and digests, ms | CPU s: source, joiner | Peak resident GB: source, joiner | Write p99 before, during, ms | Stolen CPU s |
|---|---|---|---|---|---|---|---|---|---|
| 25.8 GB | 1 | 0.4.0 | 15.6 | 14.3 | 85 | 101, 49.7 | 2.6, 1.3 | 4.5, 6.4 | 0.27 |
| | | `5b5b282c` | 41.6 | 40.1 | 198 | 216, 57.4 | 4.1, 1.3 | 4.6, 5.2 | 0.50 |
| | 2 | 0.4.0 | 36.3 | 35.0 | 90 | 186, 52.7 | 4.1, 1.3 | 4.7, 5.3 | 0.48 |
| | | `5b5b282c` | 35.0 | 33.6 | 92 | 177, 50.7 | 3.5, 1.3 | 4.5, 5.1 | 0.32 |
| | 3 | 0.4.0 | 39.5 | 38.2 | 145 | 190, 51.8 | 4.4, 1.3 | 3.6, 5.1 | 0.24 |
| | | `5b5b282c` | 35.3 | 34.0 | 95 | 175, 49.9 | 3.4, 1.3 | 4.2, 5.2 | 0.21 |
| 2.6 GB | 1 | 0.4.0 | 3.19 | 1.76 | 67 | 27.8, 17.4 | 2.4, 1.3 | 4.2, 7.8 | 0.08 |
| | | `5b5b282c` | 3.13 | 1.75 | 67 | 29.2, 17.7 | 2.2, 1.3 | 4.9, 9.1 | 0.07 |
| | 2 | 0.4.0 | 3.20 | 1.80 | 80 | 28.4, 17.8 | 2.1, 1.3 | 6.7, 7.1 | 0.05 |
| | | `5b5b282c` | 2.92 | 1.60 | 71 | 26.3, 16.7 | 2.1, 1.3 | 4.2, 7.1 | 0.03 |
| | 3 | 0.4.0 | 3.04 | 1.70 | 77 | 27.0, 17.1 | 2.3, 1.4 | 3.7, 7.3 | 0.03 |
| | | `5b5b282c` | 3.09 | 1.69 | 80 | 27.9, 17.2 | 2.2, 1.3 | 3.8, 7.1 | 0.04 |

Everything but the copy takes 1.3 to 1.5 s at both sizes, and the source restarts in 5.2 to 5.6 s at both. Each further GB of files costs the joiner 1.4 to 1.7 CPU seconds and no memory.
The checks after the join took 8 to 10 s, and 32 to 43 s. The versions do not differ.

### A wrong lead: twenty times the copy time for ten times the data

Five of the six large copies ran at 0.64 to 0.77 GB/s, and the small ones at 1.5. But the first large one ran at 1.8 GB/s, on the same data as two slow ones. So I wrote 26 GB with eight `dd oflag=direct conv=fsync` at a time,
on a fresh VM of the same kind, without Turnstile:

| Files | Seconds for 26 GB | Fastest and slowest 2.6 GB, seconds |
|---|---|---|
| 310 MiB | 33.1, 28.0, 41.1 | 0.7 and 7.9 |
| 5 MiB | 29.3, 36.2, 37.4 | 1.3 and 8.2 |

This disk takes 1 to 3.7 GB/s for the first 8 to 18 GB, and then about 0.5 GB/s for most of the rest. **The large joins take as long as the disk alone.** The join's disk wait was not measured, and the two VMs were not the same one.
The floor of `bench join` rests on at most 1 GiB of writes, so on such a disk it is too low for a large join.

Each further GB of files thus took 1.4 s, and 0.54 s in the one run in which the disk kept up. That is one joiner over loopback, and says nothing about the 2.7 s of twenty joiners on the reference set-up.

## What grows faster than the data

**The number of table files:** 14 times for ten times the data, as their mean size fell from 7.4 to 5.2 MB. A shard had 304 to 318, where [128 to 256 full ones](table-files.md) are intended.
Probably an appended file keeps the target size of the time when it was written, and the merger of small files takes one step a minute; I did not measure that. It cost no time or memory that these runs show.

**The writes of a staged load.** An earlier load in large transactions wrote 111 GB for 10 GB, which the small transactions above do not repeat. So I compared both kinds at `5b5b282c`, once each, on a busy machine's disk with `--memory 4GiB`.
One connection copied nine steps of 200 MB into `t(id bigint primary key, v text)`, with ascending keys and 800 random Base64 characters a row.

| Transactions | GB written in each step | In all, 15 s later | For a logical byte | Shards |
|---|---|---|---|---|
| 200 MB, [staged](large-transactions.md) | 0.32, 0.79, 1.10, 0.98, 1.15, 1.14, 1.45, 1.72, 1.43 | 11.2 GB | 6.2 | 1,790 MiB |
| 2 MB | 0.32, 0.36, 0.51, 0.54, 0.57, 0.59, 0.59, 0.67, 0.66 | 5.1 GB | 2.8 | 1,345 MiB |

Storing each row twice explains a factor of two. The last three steps cost 2.4 times the control's, and more than the earlier ones. [The cause](staged-load-bytes.md) was found later, and the ratio levels off.

## Not measured

`shop` at this size, whose random indexes may grow differently; several joiners; a source on a disk, or with less memory than data.
