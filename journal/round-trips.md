# The round trips and waits of a transaction

## Problem

768 closed-loop writers turn every millisecond of latency into throughput. Nothing counted what a transaction waits for, so
the first step was four counters and `benchmarks/count_exchanges.sh`. For one commit, on four nodes of one machine:

| Mix | | Commit requests | Lock requests | Read indexes | Waits for apply | Refreshes | Conflicts |
|---|---|---|---|---|---|---|---|
| `sale` | Before | 1.000 | 0.051 | 0.069 | 0.102 | 0.035 | 0.000 |
| | After | 1.001 | 0.016 | 0.035 | 0.001 | 0.009 | 0.001 |
| `interactive` | Before | 1.000 | 0.999 | 1.037 | 0.251 | 0.033 | 0.000 |
| | After | 1.000 | 0.999, with the read index | 1.005 | 0.021 | 0.574 | 0.000 |
| `hot-event` | Before | 1.005 | 0.615 | 0.506 | 0.135 | 0.496 | 0.005 |
| | After | 1.036 | 0.656 | 0.506 | 0.012 | 0.009 | 0.036 |

I had expected retries to matter in the sale; there are none. What remains there belongs to the 3.5% of its transactions that are
blocks. Some of the drop in waits for apply comes from a read index that no longer covers uncommitted batches, which changed
between the two runs.

## The session's previous commit

An autocommit write waited until its node had applied the session's last commit.

| Option | Verdict |
|---|---|
| Never wait | Every purchase reads the hold before it, and would be refused once: a round trip and the wait |
| Wait only if the statement reads a key of that commit | The plan. In the sale that is nearly every purchase and release, a third of all writes |
| **Read the commit from the session, and tell the sequencer its position** | Chosen: no wait in either case |

The snapshot is the store plus the session's unapplied commits. The conflict check ignores exactly those positions, for keys and
ranges, so any other write after the store's position still counts. Three details:

- A commit that changes the stage directory is not kept. Its successor would build on the old directory, unvalidated.
- A retry does not use the commits. A forwarded value could be older than an ignored own write of the same key.
- A session keeps four commits and 8 KiB, and beyond that waits. Without a bound, closed-loop clients would outrun their node.

## `SKIP LOCKED` in an autocommit statement

It took a read index, a lock request and a commit. Locks held between a statement and its own commit serve only to divide
rows among competitors, and most statements have none. It now runs as a plain query with recorded reads, takes the first rows, and
its commit names them. If one is locked or any read is stale, the sequencer refuses at once and the statement runs the old way.

In `hot-event` that guess always loses, so each refusal sends the statement's next 16 executions the old way. The credits add up,
so a burst of refusals keeps the same ratio. That costs `hot-event` 3% more commit requests.

A transaction block does not guess: its scanned range would stay in the read set, and fail it whenever another buyer took a seat there.

## The read index of a transaction block

A block that begins with `FOR UPDATE` runs that statement on the local snapshot, and requests the read index and the locks together.
It then repeats its reads at the read index, which is the 0.57 refreshes above, and runs again only if they changed. No message changed.

A block that arrives whole, `COMMIT` included, needs no read index, for the same reason as an autocommit write.

**Rejected: no read index for a block whose first statement writes.** Committed transactions would stay strictly serializable.
But a client that commits on one node and begins on another would get `UPDATE 0` for its own row, and roll back without ever
being corrected; or `40001` with no concurrency at all. A result that leaves the node is always current.

## Each change by itself

Five nodes and their clients behind a proxy that adds 2.5 ms to each round trip, with the changes switched at run time in a scratch
build. 32 clients (16 for `interactive`), 5 s, alternating. The machine had a load average of 70 to 100 from other work.

| Change | Measure | Off | On |
|---|---|---|---|
| Own commits | `sale`, txn/s | 1,675, 1,773, 2,013 | 1,993, 1,928, 2,209 |
| `SKIP LOCKED` by commit | `sale`, txn/s | The same | 1,831, 2,162, 1,704 |
| Both, and the next | `sale`, txn/s | The same | 1,900, 2,223, 1,420 |
| Read index with the locks | `interactive`, txn/s | 310, 329, 251 | 339, 363, 314 |
| Pipelined block | pgbench, two updates, ms | 23.1, 22.7, 22.8 | 17.4, 17.2, 16.7 |

Own commits gained 9 to 19% in each pair, the merged read index 9 to 25%, and a pipelined block takes a quarter less time. The third
round's later runs met a burst of other work. `SKIP LOCKED` is 3.5% of the sale, and its gain is below this noise; the counts are its evidence.

## All changes together

A quiet 32-core machine, four nodes on loopback, no TLS, 3 s after 3 s of warm-up, alternating 4cca6a5 and b2a4730:

| Mix, txn/s | Before | After |
|---|---|---|
| `sale`, 256 clients | 43,510, 36,628, 39,429 | 41,177, 49,387, 46,952 |
| `interactive`, 16 clients | 2,882, 2,856, 2,807 | 3,161, 3,491, 3,405 |

The first pair shows no gain for the sale. In the other two the host delayed the old version more (22 and 25 s of waiting for a CPU against 3
and 5 s), so the medians' 19% overstate it. The first pair's 10% is the safer figure for `interactive`.

## Checks

`SerializabilityTest` passes 3,000 seeds with these paths. A conflict check that ignores too much after an own commit fails 24 of its
84 default seeds. A `SKIP LOCKED` that guesses without recording its reads fails the simulator's default run.

## `SKIP LOCKED` by commit is deleted

Switched in running nodes on [twelve VMs](commit-path.md#why-the-peak-stays-near-66000), the sale's peak was 66,100 txn/s with it and 65,600 without (14 and 13 samples), and 61,000 against
62,000 in a shorter series. That is under 5%. Such a statement again takes a read index and a lock request, 13 ms more there at the peak. Its effect on the p99 was not measured. The code
is in 5a12681f.
