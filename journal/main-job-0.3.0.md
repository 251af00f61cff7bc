# The main job beside 0.2.0

All runs used one set of 32 machines and `bench cluster`, in the order below. [The manual](../docs/benchmarks.md) has the set-up and the commands.

## The shop: no gain shown

| Build | Run on its data | Peak, txn/s | Disk reads of a node | Last joiner |
|---|---|---|---|---|
| 0.2.0 | First | 33,200 | 145 MB/s | 45.6 s for 5.8 GB |
| `8084b6e5` | First | Lost | | |
| `92c0dd2c` | Second | 31,500 | 124 MB/s | 46.8 s for 7.2 GB; the nineteenth took 40.4 s |
| 0.2.0 | Second | 29,500 | 130 MB/s | 43.9 s for 6.9 GB |

Each run adds about a tenth to the orders that a purchase reads, so only equal runs compare. The lost run failed while it decoded a histogram whose counts exceeded the range in its header.
Both versions loaded 8.6 GB in 156 s.

I expected the gain of [the indexed insert](cold-reads.md), from 17,000 to 30,000, to carry over. It did not; that comparison had used different machines.
At the peak a node spends 2.65 cores on statements, which is 1 ms each, and 1.25 on flushes and compaction. Compaction debt swung between 0.1 and 2.2 GB.

The SQL threads wait for a core 12 s in each second, while about two of eight cores are idle. I suspected that the wide range of nice values misleads the kernel's load balancer, and switched
the priorities of running nodes every 6 s, without a history check:

| Priorities | txn/s |
|---|---|
| As shipped | 28,200; 28,600; 32,500 |
| All at nice 0 | 23,600; 26,600 |
| Commit threads at -5, the rest at 0 | 31,500; 32,800; 23,300 |
| As shipped, with SQL threads in `SCHED_BATCH` | 31,500; 32,300; 29,900 |

The idle cores stayed, so the guess was wrong, and the priorities stay. `SCHED_BATCH` is within the noise. Not tried: a profile of the 1 ms on these machines, which is the next step.

## The sale: one straggler

| Build | First, nineteenth and last joiner | Snapshot | Write p99: before, control, joins | Peak, txn/s |
|---|---|---|---|---|
| `92c0dd2c` | 34.1, 35.5, 40.4 s | 7.5 GB | 60, 29, 33 ms | 78,500 |
| 0.2.0 | 37.7, -, 39.5 s | 7.1 GB | 44, 22, 21 ms | Spoiled: I installed the next build during the run |
| `441968f2` | 34.3, -, 37.1 s | 7.7 GB | 87, 27, 29 ms | 79,200 |
| `441968f2` | 34.4, -, 36.8 s | 7.9 GB | 39, 35, 43 ms | 66,900 |

In the first row, as in the shop, one joiner resubscribed to the tail about 80 times, often 20 ms apart. A tail that is 100,000 records behind moves to the bulk connection, and it moved back at the same
threshold. Each move discards a reply, so the lag stayed at the threshold. It now moves back at 10,000. The fix has no test of its own; in the last two runs no node subscribed more than 21 times.

The window before the control has the worst p99 in three of four runs, probably because 35 s do not warm the nodes. Write p99 during the joins is 1.4 to 2 times 0.2.0's. The suspect is autocommit `SKIP LOCKED`, 3.5% of
the writes, which now takes three round trips: its shortcut was deleted for gaining under 1% of the peak, without a look at the p99.

## Faults on those machines

- **Power loss** (`441968f2`, TLS): six nodes and three joiners in mid-copy lost their unsynced writes at once, under `shop` at 12,000 txn/s. All 485,883 transactions were on all nine nodes afterwards,
  none that was acknowledged was missing, and `verify` agreed. 518 writes had an unknown outcome.
- **`benchmarks/misbehaving_clients.py`** (`92c0dd2c`, 30 minutes, an otherwise idle 8-core machine): no node exited, none of 1.8 million writes failed, and the history passed. Write p99 was 256 ms, and the slowest
  write took 4.4 s. An earlier run, on a machine at a load average of 280, had 8,801 timeouts.
