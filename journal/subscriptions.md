# Subscriptions, and a copy that resumes

## Problem

A database could arrive only by a dump, with the shop closed. A copy of 2 TB takes hours, any node can die meanwhile, and PostgreSQL's snapshot ends with its connection.

## The copy

| Option | Why not |
|---|---|
| Restart the table, as PostgreSQL does | One failure costs hours, and the source keeps old rows and its log for the whole copy |
| Each range keeps the LSN of its snapshot, and the tail skips earlier changes of that range | The subscriber must compare keys in the source's collation. A unique value that moves between two ranges is briefly in both. |
| Ranges of `ctid` | An update moves a row into a finished range, and `VACUUM FULL` moves all |
| **Rounds: a new snapshot, the tail exactly up to it, then more key ranges** | Chosen |

The invariant is that a table is a subset of the source's at the stored LSN. The tail inserts every row that it sees, and the copy skips those that exist, so only the source compares keys and no constraint can be violated.
A round ends after 5 minutes, which makes the resume the normal path and bounds what the source retains. One case breaks the scheme: a row that is not yet copied changes its key, and the stream omits its unchanged TOAST value. The table's ranges then start again.

## Other decisions

| Question | Choice |
|---|---|
| Who runs it | Whichever node has written the fence, which each of its transactions reads. Any error ends the attempt, and the next has a new fence, so `40003` needs no code. The advisory locks' lease would have needed a session. |
| The slot's position | Never ahead of the stored one: even a keepalive's LSN is committed first. A slot that is ahead is therefore a gap, and an error. |
| A missing row | An error. PostgreSQL skips the change, and a migration would learn of it only from the comparison. |
| Parallel apply | Not built. Several transactions at once would conflict on the shop's hot rows, or show states that the source never had. |

## Found on the way

- pgjdbc allocates whatever length a `COPY` message states. One large value would have ended the node, and then each node that took over. The driver has no hook behind TLS, so `MessageGuard` replaces its input stream by reflection.
- With a status interval of 0 the driver looks for input once a second, and with a socket timeout it returns from the middle of a message. Both showed in its source, before any test.
- A snapshot of PostgreSQL shows a table that was rewritten later as empty. The copy compares the file node under a lock.
- Rows may violate a `NOT VALID` check, which `pg_dump` adds after the data. Marking every check's validation in the catalog added a commit to each one, so only read-only tables do it.

## Speed

All runs had one node, both PostgreSQL 15 servers and the load on 8 cores of a machine with a load average of 20 to 200, so only the processor times are stable.

The applying thread first spent 57% of its time in reads. `RowPrefetcher`, [since replaced](#handing-over-the-reads), made them ahead on other threads. Three alternating pairs, each after a restart and with an empty page cache, on 880 MB:

| Prefetch | Rows a second | The applying thread's µs for a row |
|---|---|---|
| Off | 49,500; 27,700; 36,100 | 11.7; 14.7; 11.4 |
| On | 42,300; 39,700; 43,600 | 8.7; 8.8; 9.2 |

**The tail misses its target of twice PostgreSQL's subscriber**; four runs gave 1.0 times without the prefetch, and 0.9, 1.2 and 1.3 with it. The source's one sender allows 1.6 to 2.8 times. A wall-clock profile of the applying thread with the prefetch has 35% in point reads that hit caches,
45% in parsing, encoding and the write set, and 19% in the commit and the next snapshot. Twice the speed needs the reads of one transaction's snapshot and the parsing to run on several threads, with their results handed over; by that profile it gives about 1.6.
The rest is the commit, which the next batch cannot overlap because it reads those writes.

**The copy misses `pg_dump | psql` on these 8 shared cores**: 4.9 against 2.2 s for 161 MB, 12.4 and 14.3 against 8.6 and 9.6 s for 647 MB, and 20.6 against 13.8 s for 994 MB. A further GB takes 59 processor seconds against 15,
so it needs over four free cores to be equal, and got three. The copy's threads are 45% of the node's processor time, and 38% of theirs is the reads that check the keys. The others are flushes (15%), the log (16%) and the compilers (9%), which a longer copy amortizes.

## Handing over the reads

The prefetcher read its own snapshot, so it could only warm the caches, and each row was read twice. Now other threads read the applying transaction's own immutable view, at most 2,048 changes ahead.
An entry replaces only the lowest read, of the same key in the same view. Own writes, stages, disputes and validation lie above that, so order, atomicity and the stored LSN are as before.
A preparation that fails, or is 50 ms late, is repeated by the applying thread, which keeps errors in order.

| Option | The applying thread's µs for a row | The node's |
|---|---|---|
| Warm the caches | 7.6 | 22 |
| Hand over the reads, including an insert's unique checks, and the parsed values | 4.4, 3.4, 3.6 | 19, 15, 15 |
| **Also the encoded row** | 2.8 | 16 |
| A transaction for each table or key range | Not built: a snapshot would show a part of a source's transaction | |
| Overlap the commit, about 2 µs a row, with the next batch | Not built: that batch would read writes that can still fail | |

These are processor times of single runs on backlogs of 560,000 to 860,000 changes, not alternating, at a load average of 50 to 300.
The first figure of each of the first two rows ran under a wall-clock profiler, which inflates it, so only those two compare. The first version of the encoding never ran:
a migrated table has an unused hidden column, which counted as a missing value. Only the profile showed that.

PostgreSQL's subscriber took 17 and 22 µs of processor time for a row. Its sender takes 3.1 to 3.6 µs while the receiver is behind, and 6 to 9 for `pg_recvlogical`. With the commit, Turnstile's serial stage is about 5 µs.
That suggests twice PostgreSQL's rate on idle cores, but **no run has shown it, nor any gain in elapsed time**. On saturated cores the extra threads wait for a processor. `benchmarks/migration.py` with 513 MB, in this order:

| Build | Load average | Changes | Tail, s (processor s) | PostgreSQL's, s | Speed ratio | Copy, s | `pg_dump \| psql`, s |
|---|---|---|---|---|---|---|---|
| Handing over | 95 | 525,720 | 4.7 (8.2) | 6.9 | 1.5 | 7.4 | 6.1 |
| Warming the caches | 120 | 565,305 | 4.7 (9.0) | 7.7 | 1.6 | 8.6 | 6.8 |
| Handing over | 174 | 304,781 | 5.5 (6.7) | 6.0 | 1.1 | 18.8 | 7.4 |

The hand-over stays on the evidence of the applying thread's processor time alone. Both targets count as missed.

**Tests.** `PrefetcherTest`, `SubscriberTest`, `MigrationFaultTest`, `SubscriptionFormatTest`, `ConnectionStringTest`.
