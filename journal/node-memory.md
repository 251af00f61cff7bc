# Dividing a node's memory

## Problem

`--memory` is one number, and the heap must be sized before the JVM starts. The first split was fixed: 35% heap, 15%
direct buffers, 40% RocksDB, 10% for the JVM. While I prepared a screenshot with many small nodes, the sequencer of a
640 MiB cluster exited with `OutOfMemoryError` during a 60 MiB load. At 1 GiB, the default of local clusters, it survived
only with full collections.

## Cause

My guess was that the buffered rows of eight concurrent `COPY` statements had filled the heap. The heap dump showed about
10 MiB of those. Of a 224 MiB heap:

| Holder | MiB |
|---|---|
| Conflict window | 39 |
| Shards' write buffers | 34 |
| Ratis's cache of log entries | 30 |
| Change log cache | 29 |
| Everything else | 33 |
| Reachable, in total | 165 |
| Occupied after a full collection | 216 |

Three of the four had sizes chosen for a large node. The gap of 51 MiB fits G1's rounding: its regions are 1 MiB in such a
heap, and an array of half a region or more, such as a 512 KiB Raft fragment, takes whole regions.

## Change

- The conflict window and the change log cache get at most a sixteenth of the heap each. A smaller window costs refreshes,
  never aborts.
- G1 regions are 4 MiB in heaps below 8 GiB.
- The heap gets at least 512 MiB, or half of the memory if that is less. RocksDB gives up the difference.

Three nodes, `workload init` through the sequencer, one run each on a loaded 32-core machine. The three changes were
measured only together.

| `--memory`, load | Before | After |
|---|---|---|
| 1 GiB, 200 MiB on 8 connections | 11 full collections, 9.3 s | none, 8.6 s |
| 640 MiB, the same | `OutOfMemoryError` | none, 11.3 s |
| 384 MiB, the same | not run | 20 full collections, 13.0 s |
| 1 GiB, 400 MiB on 32 connections | not run | 9 full collections, 18.8 s |

## One budget for all clients

Clients' work then had three separate pools: transactions at a half of the heap, query execution at a third and protocol
messages at a quarter. The clients of `MemoryLimitTest` fill them one after another on a 384 MiB heap, and the node exited
with `OutOfMemoryError` during the third.

| Option | Verdict |
|---|---|
| Three smaller fixed shares | About 44 MiB each in that heap, so a 64 MiB transaction would no longer fit. Not built. |
| One pool | One kind of use could take all of it; idle prepared statements would then stop every `COPY`. Not built. |
| **One pool, 132 MiB there, of which each kind may take three quarters** | Chosen. It also replaced three counters by one class. |

The pool is what the caches leave of three quarters of the heap. Fitting the limits was not enough, because several
holders were counted too late or not at all. The first three were found by reading, the last two by running:

| Holder | Now |
|---|---|
| Literals of prepared statements, and the plan of a long statement while it runs | An estimate of 96 bytes a token |
| A transaction's buffer while it is being staged | Counted until the flush ends; under pressure the statement waits for that |
| Values that a read set caches | Counted |
| `COPY` of narrow rows, which take many times their size on the heap. Of eight concurrent loads of 200,000 rows, two failed with `54000`. | Under pressure, staging starts at 512 KiB of heap instead of 512 KiB of keys and values. All eight now finish. |
| Large rows in paused statements. 100 clients that ran `SELECT *` on four rows of 4 MB and waited 5 s before reading killed a 1 GiB node: each scan held one value of every shard. | Iterators copy a value only on request, and a statement reserves three times its largest values. 14 of those clients succeed and 86 get `53200`. |

One run of `MemoryLimitTest` then needed two full collections, which left 140 and 144 MiB of 384 in use. The cost of the
on-request copy, one more lock acquisition for each scanned row, was not measured.

## Holders that were each too small to count

I wrote 20 kinds of statements and sessions that a client could use to fill a 384 MiB heap. Ten of them ended the node.

| Client | Cause | Now |
|---|---|---|
| One `SELECT` with 60 values of 16 MB as columns, arguments or array elements, or 40 nested calls | Intermediate values were limited one by one | Each call or cast reserves its largest result above 16 KiB until the statement ends. That overcounts a chain of calls, but needs no knowledge of which values are live. |
| A cast of 14 MB of text to `jsonb` or `text[]` | Seven million elements take 30 times their text, and the parser has no statement to charge | Parsing stops at an eighth of the heap |
| Five connections with 999 suspended portals of 70 KB each | Each statement had its own allowance of 128 KiB | Only a session's single open portal has one |
| 27 connections with 100,000 savepoints each | Not counted | Charged above 16 KiB, with their copies of the settings |

All now get `53200`, and `MemoryLimitTest` has a case for each row. 1,990 connections that each held a statement, a
portal and 45 KB of writes did not end the node: 1,205 got `53200`. A connection limit that follows the heap was
therefore not built.

## Reserving before allocating

A value was charged after it existed, on the assumption that only one thread for each core can be in between. That failed once statements yielded there: 1,000 connections that read one row of
2.2 MB ended a node with `--memory 4GiB`. With [a thread for each connection](connection-threads.md), any of them can be preempted there.

| Option | Verdict |
|---|---|
| Charge before yielding | Does not survive preemption |
| Let only a few threads build large values at once | A slow holder blocks the others |
| Pass an account to every function and to the store | Hundreds of signatures |
| **A scoped value that holds the connection's account** | Chosen. Producers already checked their result's length in one place. The store copies a value into a 4 KiB buffer, and reads a larger one again after reserving |

The same 5,000 reads now give 2,373 results and 2,627 times `53200`. I then ran 56 statements on 150 to 200 connections at once, against `--memory 1GiB`. These still ended the node or ignored their timeout:

| Statement | Cause |
|---|---|
| `max` of 2 MB values in 500 groups; `array_agg` ordered by such values | The retained input and the sort keys were not charged |
| `COPY TO` or `INSERT` of one 4 MB value in 100 columns | The row's limit was checked after encoding it |
| A cast to `char(10000000)` | Padding had no check |
| `@>` on two `jsonb` arrays; a large `numeric` in each row | No check for cancellation, or one in 64 rows |

By reading: the key ranges of a product of lists, a statement's notices, and the slots of a finished portal.

My wrong guess was that accurate sizes suffice. In `benchmarks/misbehaving_clients.py` a node with a heap of 716 MiB exited within 150 s. In the next run, arrays above 2 MiB occupied up to 148 of the heap's 179
regions, and full collections ran back to back. Each such array needs whole, contiguous regions. The reservation now lasts until the statement ends, in addition to the later charge, and comes from a
quarter of the query memory. Both changes were measured only together.

That script then ran for 30 minutes at a0839176: three nodes with `--memory 2GiB`, 1,000 txn/s, and twelve clients of up to 150 connections each, on a machine shared with other work. No node exited, the history check
passed, and no purchase got `53200`, while the other clients got it 49,000 times. **It is still a miss: 8,801 of 1.8 million writes timed out** in the generator's queue, all within one minute in which the machine's load average
was near 280 on 32 cores. That load is the probable cause, as collections took no longer then, but the run has not been repeated on an idle machine. Each node also made 117 to 139 full collections,
and paused for about 8% of the time. The script had exited with 0, because it trusted the sale's exit code; it now counts failed transactions.

## What remains

- The sequencer holds the commits that all other nodes have submitted, and only each origin's own budget bounds those.
  The origin's window of 4 MiB covers only commits in transit. One that also covered commits waiting at the sequencer
  would need an exception for lock holders, or it could deadlock unseen.
- Each connection has allowances of about 0.3 MiB outside the budget, so that small statements never fail.
