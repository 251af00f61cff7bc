# Online index builds

Indexes now use the [sorted build](sorted-index-build.md). The steps and the other changes remain.

## Problem

`CREATE INDEX` in one transaction reads the whole table, so any concurrent write aborts it, and it is as large as the index.

## Design

The index is declared write-only, backfilled by small transactions, and published. Systems that cache the schema under
leases need a delete-only state and a wait between states. Here each writer validates the table's definition at commit,
so no writer that missed the index commits after its declaration, and one state suffices. A crash leaves a write-only
index, which no query reads.

## What failed

**Validating ranges starves.** A test that inserted one row into the batch's range before each of the build's commits made
the build fail after 100 attempts, even with batches of one row. A table with a serial key does the same to the last
batch. Those inserts index themselves, so the conflict is needless. A retry now scans untracked and validates only the rows
that it indexed, by key. The first attempt still validates the range, which saves a point read for each row.

**A uniqueness check for each row is slow.** The first version checked each entry as an insert does, with a prefix scan.
With 500,000 rows a unique index took 10.0 s, a plain one 4.5 s, and PostgreSQL 0.24 s for either: the worst gap apart from
one wrong join order. The backfill now writes without checking, and one scan of the finished index compares neighbors. That
is enough, because a writer that commits after the scan's snapshot has validated its own prefix read against the complete
index.

**One batch at a time waits for each commit.** Three batches now overlap. A scan ahead of them finds their boundaries.

## Measurements

Milliseconds for 200,000 rows on three nodes, old and new alternately, on a heavily loaded machine. The plain index shows
the gain of overlapping alone; the unique index has both changes.

| Statement | Before | After |
|---|---|---|
| Plain index | 1,587 / 1,194 / 1,113 | 799 / 601 / 441 |
| Unique index | 3,455 / 3,047 / 3,102 | 986 / 819 / 596 |

With 16 clients on another node updating, inserting and deleting rows, five of them hot, a unique index on 300,000 rows took
3.5 s. No client failed, and the index agreed with the table afterwards.

The rest of the gap is structural. PostgreSQL sorts and writes pages locally, whereas these entries pass through the log
and are applied on every node in the order of the table. Sorted files that each node builds and ingests would avoid that,
but they would bypass the shard digests, and a join in progress would need its own path. I did not try it.

## Constraints and primary keys

`pg_dump` loads a table without keys and adds them afterward. Each `ALTER TABLE` was one transaction, so `ADD FOREIGN KEY`
kept a read for every parent and failed at a few million rows, scans failed after 300 s, and a primary key was staged,
validated again and then moved, by one thread. They now use the steps of the index build (`PendingChange`).

- A check or foreign key is declared `NOT VALID`. The batches only read, so they never conflict. Equal definitions do not
  identify a constraint, because it can be dropped and added again around an invalid row; it has an ID until it is validated.
- `SET NOT NULL` validates a temporary check.
- A primary key changes every row's key and every index entry. Writers maintain a second set of indexes, the batches copy
  rows without lookups, and equal row counts on one snapshot prove uniqueness. Any other change to the table deletes the copy.

| Rejected for the primary key | Reason |
|---|---|
| Stages that are written in place, for relations that no one else can see | Halves the writes, but keeps one thread, a lookup for each row and the conflict with every writer |
| Unpublished twins in the table's list of indexes | Every reader of that list would have to skip them |

The limit of 8 GiB for a transaction's writes refused the single `COPY` that a dump has for each table. It now applies to
each statement that computes its rows, where it stops a runaway query.
