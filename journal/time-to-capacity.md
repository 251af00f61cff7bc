# Latency across a window's end, and time to capacity

## Problem

A new replica that finished no write in its first five seconds was reported with a p99 of 0 ms, and the run passed. The defect was general: a latency belonged to the second in which its transaction
*ended*, and closing a generator dropped its backlog. Every window hid its worst transactions, and the worse the stall, the more it hid.

Time to serve also ends at one successful read, which says nothing about whether the replica can take traffic.

## Latency

| Option | Verdict |
|---|---|
| Extend only the new replica's window until its writes end | Leaves the same hole in `during`, the headline's p99 |
| Assign a latency to the second of its arrival | Each transaction is in one window, but the live progress line cannot know a second's latency yet, so it needs a second mode |
| **A window covers each transaction that overlaps it** | One rule. Each second also keeps a histogram of what was in flight at its end, and a window adds that of its last second |

A transaction that crosses a boundary counts in both windows' latency, and once in throughput. Generators now finish their backlog: each arrival commits, or is refused after 30 s.
With one client that stalls for 3 s, a window of one second had 0 transactions before, and now has all of its 200 arrivals with a median above 2 s.

An overloaded run now reports higher p99s than the same run did, and can report refused writes that were silently dropped before. To compare releases with one generator, use `bench cluster --launcher`.

## Time to capacity

- The reads begin after the last joiner serves, not when each one does. Otherwise twenty read loads would change time to serve, above all on one machine. Early joiners get no warming traffic, so the figure errs high.
- The resolution is one second, and the minimum is one to two seconds after time to serve, because the clients connect first.
- The limit is twice the existing nodes' *median* second. I first used their p99 over the whole window, but one pause there would have let any joiner pass.
  The first real run showed a second hole: on a saturated machine the existing node's p99 was 8.5 s, and the joiner "had its capacity" at once. The limit is now at most 200 ms.
- On separate machines the readers first run for 5 s against an existing node. A joiner's machine runs no other clients, so its driver would be compiled during the measurement.

## Checking seat maps

The sale's history cannot check a seat map: it does not record which seats a write changed, and it lives on other machines. Comparing reads with each other finds little, because even the busiest section changes only
13 times a second, so a replica that is 5 ms behind is nearly always right. Each reading process therefore raises one seat's price 100 times a second through another node, and aims one read in 32 at it.
The query is the sale's own. A PostgreSQL session in `REPEATABLE READ` serves as the stale replica in the test.
