# Hot rows

## One counter

With optimistic validation, the next increment can start only after the previous one is committed, relayed and applied
on its origin. The first version did 64 increments/s. PostgreSQL holds the row lock through its quorum commit, so the
target was one increment per commit latency.

| Option | Model, 96 / 768 clients | Real processes, 96 clients |
|---|---|---|
| Queue for the lock, then wait for apply | 133 / 136 | 64 |
| Pass the lock on at append, with the uncommitted value | 361 / 366 | 210 |
| **Also pass it among the waiters of one origin** | 2,816 / 22,400 | 1,713 (7,844 with 768 clients) |
| The same, later and warmed up, alternating with PostgreSQL | | 3,640, 4,268, 3,780 |
| PostgreSQL 18, quorum commit on 2 of 4 standbys, read committed | | 405 early; 565, 564, 594 alternating |

The model is the deterministic test cluster: 12 nodes, round trip 2.7 ms, no CPU cost. The real runs are
`workload run --mix hot-counter --closed-loop` on 6 nodes on one 32-core machine with a load average of 40 to 75 from
other work, 8 to 10 s each; the first three rows are single runs. With only 6 clients there is nothing to chain:
483/s against PostgreSQL's 550.

I expected forwarding alone to win on loopback, where the round trip is nearly free. It lost to PostgreSQL, probably
because each increment crosses about seven threads on a busy machine. A chain needs one.

Deltas resolved at the sequencer were not built. The sequencer would need the row format, `CHECK` constraints and
`RETURNING`, and only additions would gain. A chain re-executes any statement.

Forwarded reads were first validated by log position, which needs state for each transaction, because a position is
reused when its term is lost. Comparing the value itself needs none: the commit carries the value that it read, and it
must equal the key's last write. A chain can then guess freely.

Keeping the value in the lock lost it whenever the queue emptied for a moment. With 12 writers and 100 ms of apply lag
the model did 659 increments in 2 s; with a separate cache of 1,024 values, 1,753.

## Best available seats

Validating the scanned range would abort nearly every buyer, and cutting the skipped rows out of it leaves thousands of
small ranges. But after a strict snapshot, any change to a candidate comes from a concurrent transaction, which is
exactly what `SKIP LOCKED` may skip. So candidates are read untracked, and only the granted rows are validated.

| `--mix hot-event`, 768 clients, alternating, same machine | txn/s | p99 ms | `40001` |
|---|---|---|---|
| Turnstile, 6 nodes | 3,756, 7,130, 6,228 | 1,139, 565, 475 | 0 |
| PostgreSQL, read committed | 4,359, 5,692, 4,589 | 1,196, 754, 1,065 | 0 |

**That is 0.9 to 1.4 times PostgreSQL, and misses the target of 2.** Here both share the same cores; on separate machines
the scans spread over all nodes, while PostgreSQL has one. That comparison is not measured here.

Three quarters of the SQL threads' samples are in the scan of candidates. With 384 holds of 3.5 seats in progress, each
buyer passes about 1,300 rows, in either database. Limiting concurrency would only turn skipped rows into filtered ones.
Each candidate costs 8 bytes, and the list is sized so that one round trip usually suffices: first twice the recent peak
of skipped rows (4,052 txn/s on 12 nodes), now 1.5 times their mean (4,700; one noisy run each).

### Sharing the scan

A profile had 68% of all Java samples below `LockRows`, and 39% in the store's iterator, before counting its native time.

| Option | Verdict |
|---|---|
| Start behind the rows that this node recently saw locked | Not built. A lock can be released without the node hearing of it, so a free row would be skipped and a buyer told "sold out". |
| **Cache the scanned pages for each snapshot position** | Chosen. Buyers that share a read index share a position, and the result is exact. |

Three nodes and 768 clients on one machine with a load average of 140 to 165 from other work, alternating, all checks
passing. CPU is that of the three node processes over 7 s.

| Version | CPU µs per transaction | txn/s |
|---|---|---|
| Before | 2,125, 1,399, 1,822 | 3,299, 8,205, 3,842 |
| Shared pages | 977, 1,440, 961 | 8,643, 3,343, 8,291 |

The median CPU cost fell by 46%, but the second pair shows no gain, and the rates mostly reflect the other work.
PostgreSQL was not measured again, so the target of 2 is still unconfirmed. The largest remaining costs are decoding
and filtering each passed row, which every buyer still does for itself.

### Level throughput

The cost of a buyer still grew with the number of buyers, and with their latency, so an overloaded node collapsed. I had written above that limiting concurrency only turns
skipped rows into filtered ones. That is true of a limit alone: a buyer that waited must filter every seat sold meanwhile. I had also rejected starting behind the
rows recently seen locked. Together they work, because of one observation: `SKIP LOCKED` may pass a row that was locked at *any* time during the statement. A waiting
statement has begun, so it can rely on every scan that starts after its arrival.

- `SkipLockedQueue` admits four executions for each core (8 to 32) while they skip more than 16 rows. Otherwise the limit grows until nobody waits.
- `SharedScan` lets one that waited start where the others have got to. The first that arrived after that chain began scans in full, and starts the next chain. If the
  `LIMIT` is not filled, the statement runs again in full, so nobody is told "sold out" from a stale range. It covers forward scans of a primary key,
  and since [0.4.1](skip-locked-phantoms.md#an-ordered-result) only those without `ORDER BY`.

`taskset -c 0-5 benchmarks/hot_event.sh` with windows of 6 s, on an idle machine, alternating; two nodes and the generator share six cores. All checks passed. The new
version includes the other changes since 0.2.0 up to that point, with statements still on virtual threads. The two parts were not measured separately.

| Clients | 0.2.0, txn/s | With both |
|---|---|---|
| 64 | 14,816; 16,952; 15,448 | 16,105; 14,409; 15,132 |
| 768 | 10,593; 7,397; 4,502 | 20,314; 17,129; 16,794 |
| 1,800 | 3,364; 1,524; 6,525 | 15,572; 15,351; 11,964 |

My first queue had no limit until contention was reported, and admitted more after 100 ms without progress. Warm, it held 14,000 txn/s with 1,800 clients. Cold, it did
269: all entered before the first had finished, and the timer then fed the overload. The limit now starts low, and the timer is 1 s.

## Starvation

These rules were later merged into [one policy](contention.md).

Locks that only lockers respect do not help a slow transaction, so a commit also queues behind any lock on a key that it
writes. Taking a lock for every write of an explicit transaction would add a round trip to each statement, so locks are
taken only after evidence of contention. A 2-second transaction among six clients that increment its row, through psycopg:

| Slow transaction | Attempts | Mechanism |
|---|---|---|
| `SELECT ... FOR UPDATE`, then `UPDATE` | 1 | the lock |
| `UPDATE` | 2 | the node remembers the contended key |
| `SELECT sum(...)`, then a write elsewhere | 4 | the session protects its reads after three failures |

Protecting reads by key instead of by session was rejected: every reader of a popular row would then block its writers.
