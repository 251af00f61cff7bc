# Thread priorities across processes

## Problem

Nice values were chosen within one node: statements at 5, and a joiner's copy at 0 so that it would not wait for that joiner's compilers. On a shared machine the two meet.
Each copy thread had three times the weight of a serving node's statement, each joiner's tail 87 times, and twenty C2 threads competed with the statements as equals.

Nice values do not bound the joiners' sum, which [an affinity mask](processor-sharing.md) now does.

## Design

Each kind of thread has three values, by what depends on the node (`ThreadRole`). The order within a joiner stays, so its own machine behaves as before, except that C2 gets only idle processors.

- **C2 is in `SCHED_IDLE` until the node has clients or votes.** A running JVM has no supported way to pause that compiler: `TieredStopAtLevel` is fixed, and a method that a directive excludes stays excluded.
  With the AOT cache's profiles, the waiting methods run in C1's code without profiling, which costs 16% more than C2's ([compiler-cost.md](compiler-cost.md)).
- **Clients are transactions, not connections.** A pool or a health check holds connections to a replica that has no load. The benchmark's own two idle connections had ended the warm-up of every joiner.
- **The launcher starts the JVM at 6.** The first second of a start runs before any code of the node can lower it.
- **Without the right to raise a priority nothing follows the node's state,** because no step could be undone.
- **Threads that write files stay at 8 or 12.** A much lower priority has stalled other processes' syncs ([shared-machine.md](shared-machine.md)).

[join-deletions.md](join-deletions.md) had deleted a similar mechanism, because no write was refused without it. It did not compare the time to serve or the write p99.

## Twenty joins

One run each on an idle 32-core machine, with these priorities and [less inlining](compiler-cost.md) together; neither was timed alone. The first was its machine's first run, and all its threads cost a third more.

| Build | Time to serve, capacity | Write p99 during | CPU of a joiner, a node | New replica's write p99, an old node's |
|---|---|---|---|---|
| `b3213cfa` (three runs) | 42.6 to 44.9 s | | 26, 49 s | |
| With a warm-up of 1,000 rounds | 44.7, 51 s | 369 ms | 20, 24 s | 81, 45 ms |
| Without a warm-up | 42.5, 48 s | 381 ms | 12, 17 s | 449, 70 ms |

The first row was counted from `/proc`, and the others sampled by `perf`. The time did not fall, because [the disk](shared-disk.md) became the limit.

On cores that other work saturates, the low priority has a price. Joiners' tails lag and change their upstream node every second or two, and the last joiner can serve 10 s after the median one.

## The resulting nice values

They are relative to the process's.

| Threads | Voter, or has had clients | Other serving node | Not serving |
|---|---|---|---|
| [Commit path](slow-host.md#the-commit-threads-nice-value); garbage collector | -5; -10 | -5; -10 | 6 |
| Statements, snapshot transfers | 5 | 5 | 8 |
| Flushes, compaction | 5 | 12 | 12 |
| Compilers: C1; C2 | -5; 5 | 5; `SCHED_IDLE` | 8; `SCHED_IDLE` |
| Scrubbing; warm-up | 12; 16 | 16 | 16 |
| Others | 0 | 0 | 8 |

For its first 30 s of serving, a replica with clients has [other values](read-convoys.md).

All this needs the right to raise a priority, which the shipped systemd unit gives. Without it, the first column always applies, and no value is below 0.
