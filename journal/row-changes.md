# Row changes in the log

## Problem

A commit had only final puts and deletes, in key order. A PostgreSQL subscriber skips an `UPDATE` of a missing row and stops at a duplicate `INSERT`, so a put maps to neither,
and another order of the rows can violate its unique indexes. A key change looked like two rows, a rewrite like a load, and a staged row was logged twice, neither time at its commit.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where changes are | A fourth `Mutation.Kind`; a field beside the mutations | The field. A mutation would get savepoints and flow control for free, but enters the conflict window, the locks and the digest. In the write set a change has a version like a write, so every rollback and restart covers it. |
| The new row | Refer to the mutation; repeat it | Repeat it. A row that a transaction changes twice has one mutation, and a staged one is in another record. |
| The schema at a position | A catalog history; a description in every block | The description, 50 to 200 bytes for each table. A history needs its own retention, and a reader that has it: a joiner and `log dump` do not. With descriptions the decoder has no state but open chunks, and `ADD COLUMN` inside a transaction needs no code. An enum is logged as text, so its labels are not repeated. |
| Where a table's publications are | A key that each writer reads; the table's entry | The entry, which writers read anyway. A transaction that overlaps `CREATE PUBLICATION` then fails the ordinary conflict check, and an unpublished table costs a null check for each row and one byte for each commit. `FOR ALL TABLES` rewrites all entries, and `CREATE TABLE` reads the publications. |
| Large transactions | Store the changes as staged keys; spill them in each sender; read the log again | Chunks in the log, which the commit refers to. The decoder keeps one cursor for each 256 KiB, and has no spill file that a restart could repeat. |
| When an uncommitted chunk is dead | A timeout; an abort record; a stage | A stage without entries. It already has heartbeats, takeover and a logged end, and a chunk commits only while it is open. |
| Rewrites | A flag on each writer; on the frame | The frame of every schema change omits changes, so a new kind of backfill cannot forget it. |

## Costs

One `COPY` of 2 million rows of 200 random characters, on two nodes with 768 MiB on a busy machine, one run each: 26 s unpublished and 32 s published. A published staged row is in the log three times instead of twice.
Without a publication, three alternating pairs of 6,000 txn/s on that machine took 405 and 404, 425 and 595, and 447 and 435 µs of processor time for each transaction, before and after the change. The 595 includes 186 of compilation. That noise cannot resolve 2%.
The first description took 10 bytes for each absent type modifier, which is -1 in an unsigned varint; the format test showed it.

## Counts for `log dump`

For an unpublished table the command at first inferred names and counts from mutations, stages and the catalog's writes. A dozen bugs of this journal came from that, and some cases stayed wrong:
a range that begins inside a large transaction, and a table that the archive never saw in the catalog.

| Option | Result |
|---|---|
| Row changes for every table | Doubles the log |
| Counts only in large transactions and schema changes | Free for the sale, but an ordinary commit still has no names |
| Names and counts in every commit | Chosen: 7 bytes and the name for each table, before compression, which are the same in most commits of a batch |

The counts are of changes, not of distinct keys, which a staged transaction cannot know without reading its stages. A savepoint is an index in a list of earlier counts.
A copy of all counts for each savepoint is simpler, but quadratic for a restore that truncates thousands of tables. The inference stays for the logs of released versions, and `--count-keys` keeps it tested.

**Tests.** `RowChangeLoggingTest` (random savepoints, staging and failovers), `RowChangeFormatTest`, `LogFormatTest`, `PublisherTest`.
