# Large transactions

## Problem

A commit is one log record, which every later commit waits for. `COPY` must be atomic up to several GiB, in a node with
1 GiB of memory. Its uniqueness checks are also millions of reads, which must still hold at commit.

## Where staged rows live

| Option | Verdict |
|---|---|
| New record kinds; each shard moves the rows when it applies the publishing record | Apply stops for as long as GiBs take to move, on every node. Not built. |
| Spill to the origin's disk, and send at commit | Bounds memory, but the commit is still one huge record. Not built. |
| **Ordinary keys under reserved relation IDs; readers overlay published stages; a mover copies them in small transactions** | Chosen. Storage, joins, backups and `verify` needed no change. Every row is logged twice. |

The mover does not delete what it has copied. A later write to a key deletes its staged entry, so an entry that still
exists is always the current value, and any node can repeat the move from the start.

## Validating millions of reads

A bounding range would conflict with every concurrent insert. A file of hashes, checked against the change log, never
closes the last gap without blocking the table's writers. Instead each flush validates its own reads when it is staged,
and leaves them in the store as markers; a staged write is its own marker. From then on, a writer of that table looks up
the markers and discards the stage if it hits one. The final commit only checks that its stages are still open.

The price: the large transaction loses every real conflict (see below), and writers of the same table do a few more
lookups while a stage is open.

## Starvation

The property test's minimum of a quarter of the transactions committing had been lowered to one commit for seeds with
staging and a hot counter. The check was right. Without the escalation below, 7 of 84 seeds commit only 5 to 11 of 48
transactions. Protecting reads does not help, because staged reads have left the read set, and the first 8 MiB are read
before anything can know that the transaction is large.

| Option | Verdict |
|---|---|
| A writer that hits a marker waits for the stage's owner | Not built. The reads before the first chunk are still unprotected, and a sale would wait for every load. |
| **A foreign-key check reads only the parent's existence** | Chosen. `COPY` cannot be repeated by the server, so this case must not conflict at all. Small inserts gain too. |
| **After three conflicts, the next attempt locks its relations** | Chosen for real conflicts. All writers of those tables wait for that attempt. |

A chunk cannot validate an existence read at the sequencer: it would be stale whenever the parent was updated in the last
round trip. It writes the marker blindly, and the origin checks the key on a snapshot that includes the marker. Any later
deletion sees the marker.

An escalated transaction ignores key locks and discards the open stages that it overlaps. Otherwise a holder of a hot
row's lock, which waits for the relation, would form a cycle with it on every attempt.

On two real nodes, with four clients updating one row: four `COPY` statements of 20 MB that reference the row all
committed. A 20 MB `INSERT ... SELECT` of the row's value got `40001` three times in a transaction block and then
committed; in autocommit it committed without an error.

What can still starve: a large transaction whose client retries on a new connection, or runs another transaction between
its attempts, because the count belongs to the session; and one that is longer than the interval between failovers.

## What went wrong

One seed of the property test took 182 s of simulated time instead of about 18. The mover respected row locks, a lock
holder could wait for the mover, and deadlock detection cannot see such a wait. Internal transactions now bypass locks,
which is safe because they change no logical value; that seed then took 28 s.

## Measurements

One 32-core machine with a load average of 40 to 55 from other work; 3 nodes with `--memory 1GiB`; single runs; rows of
mostly blank padding, so the disk is not a limit.

| Case | Result |
|---|---|
| `COPY` of 2.5 million rows, 1.1 GB, beside a sale at 1,000 txn/s | 46 s. The sale's p50 / p99 went from 12 / 46 ms to 16 / 96 ms. |
| `COPY` of 2 million rows, 3.1 GB, while a fourth node joins | 55 s. All four nodes have every row, and `verify` agrees. |
| 70 MB in 70 statements of one transaction | 2.3 s |
| SIGKILL of the origin 6 s into a `COPY` | No row is visible. |

No case caused an election.

## Bulk commits below the staging threshold

Eight clients loading 2 MB transactions reached 107 and 85 MB/s, but raised a concurrent sale's p50 from 6 ms to 41 and
52 ms, because every batch carried one of them. Now, while small commits arrive, only one bulk batch is in flight, and a
pause of the same length follows it.

| Admission (load average) | Bulk MB/s | Sale p50 ms | Sale p99 ms |
|---|---|---|---|
| Every batch (51 to 57) | 107, 85 | 41, 52 | 152, 176 |
| Half of the time (90 to 103) | 65, 55, 48 | 26, 33, 42 | 101, 161, 162 |
| Every batch (136 to 141) | 45, 60, 69 | 99, 77, 68 | 332, 230, 211 |

The machine's load differed too much for a ratio. The change stays because its latency was lower than in the quieter
runs without it, and a load without foreground traffic is unaffected.

## Bulk commits in transit

An origin sent every commit at once, and a call times out after 5 s. In the deterministic test cluster, 64 commits of
1 MiB on a link of 8 MiB/s lost the session. Now at most 4 MiB, plus one commit, are undelivered: the session survives,
all 64 finish within 9 s, and a small commit overtakes them in less than 1 s.

Counting bytes until the commit's outcome would deadlock when the counted commits wait for a lock whose holder's commit
is deferred. Bytes are therefore also released by the response to their call. A link slower than about 2.5 MB/s can still
time out with commits of 8 MiB.

## Flow control

Lag is counted in log bytes, from the applied positions that serving voters send with each call. The slowest voter holds
back only bulk commits; it takes a lagging majority to slow small ones, so one sick voter cannot stop the sale. In the
loads above, apply lag stayed at or below 60 ms, and the throttle counter was zero when read. Flow control has therefore
acted only in `OverloadTest`, where it stops a loader after 24 to 30 MiB.

## Many loaders on one table

`MemoryLimitTest` failed in both full runs: eight concurrent `COPY` statements of 200,000 narrow rows into one table hit
the client's two-minute timeout. It had been taken for a memory problem, but on a fresh node none of them finished in
40 s either. Each staged row is looked up in every other open stage of its table, so the cost grows with the square of
the number of loaders: 14 RocksDB reads a row with eight. A range scan of the other
stages was not built: interleaved serial keys would make every chunk conflict with every other.

| Attempt | Result |
|---|---|
| Wait up to 20 s while two other stages are open on the table | The test passed alone, but 167 of 100,000 simulated runs no longer converged in two minutes; 24 of those, run without the wait, all did. Counting only this node's live stages fixed that. |
| The same, counting only local stages | Four of eight loads finished in 45 s on a busy machine, and the first form failed the test again in a full run: after 20 s the waiting loaders all start at once. |
| One loader at a time, without that limit | Eight of eight in 43 s. Rejected: one idle transaction would block every other loader. |
| Two at a time, waiting up to 2 minutes | Six of eight in 45 s, at an even pace. But several of 400 simulated runs stalled, probably on a waiter that held a lock which a loader needed. The guess that the simulator could not reach this wait was wrong. |
| Two at a time, until no loader has finished for 20 s | Used at first. The count of finished loaders was node-wide, so loads of other tables could stall a lock holder without bound, and loaders on different nodes gained nothing. |

### Without turns

The wait hid three costs. Only the first was known:

1. Each row was looked up three times in each other open stage, and the hashes of those keys went to the sequencer.
2. A chunk or commit that the sequencer called stale repeated all of that. Every stage that opens or is published makes
   the relation's other commits stale.
3. The last rows of a load, up to 2 MiB or about 100,000 narrow rows, were ordinary writes of the commit record, and
   paid both costs.

| Option | Verdict |
|---|---|
| One claim key per staged row, shared by all stages | One lookup a row, but a third write of every key, also for a single loader, and claims that no range deletion can remove while loads overlap. Not built. |
| Filters in memory, built from a summary key in each chunk | Linear for random keys too, but a new format, and memory for every staged row on every loading node. Not built. |
| **Commit the chunks blindly, then validate the flush once on a snapshot that includes them** | Chosen. Existence reads already worked so. Nothing is sent to the sequencer, so interleaved keys no longer rule out a scan, and a stale chunk is only sent again. |
| **Merge sorted keys with a scan of each other stage, and fall back to lookups where it is much denser** | Chosen. Reads that found nothing are validated by the same merge. |
| **Stage the last rows too, if rows times open stages exceed about 10,000** | Chosen. The cost: such a transaction now loses a real conflict with an older stage, where it used to win. |

Two flushes that write the same key can now find each other. Each then commits the discarding of its own stages, on the
condition that the other's are still open, so exactly one continues.

One node with `--memory 768MiB`, and therefore two worker threads; 200,000 rows for each loader; single runs on a shared
machine:

| Version | 1 loader, `bigserial` | 8 loaders, `bigserial` | 8 loaders, random UUID keys |
|---|---|---|---|
| Turns (8fb9a26) | 2.4, 1.7 s | 31.4 s | 37.3 s |
| No turns, blind chunks and the merge | 2.1, 1.8 s | 34.6 s | 35.6 s |
| The last rows staged too | 1.7, 1.3 s | 8.4 s | 19.5 s |

I expected the second row to be the fix. Its profile showed as much time in the commit record's lookups as in all
flushes. The third change was not measured without the second.

Alternating 8fb9a26 and 857acf6, with a load average of 45 to 475 from other work, eight `bigserial` loaders took 31.3
and 29.7 s before, and 32.7 and 12.8 s after; the 32.7 s shared its cores with a build. Random keys took 40.3 and
119.5 s before, and 19.5 s after. Garbage collection pauses are a third of the remaining time in that small heap.

On three nodes, eight `bigserial` loaders committed nothing in 150 s with 8fb9a26, and finished in 12.5 s with 857acf6
(one run each). Of four loaders on three nodes that shared one key, exactly one committed, for a primary key and for a
unique index. The latter took 32 s for random values, probably because a prefix needs an iterator where a key needs a
lookup.

The work for random keys still grows with the number of loaders: one lookup per row and other stage instead of three,
done once. The same cases of `MemoryLimitTest` take 41 s instead of about 70 s, and run beside other tests again.

With no stage open, a commit iterates over an empty list, and a node reads the directory key once per applied batch.
