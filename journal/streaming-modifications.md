# `UPDATE` and `DELETE` in bounded memory and linear time

## Problem

Both read all their rows before they wrote, so that the scan never met a moved row. Deleting 400 rows of 500 KB got `53200` on a node with 1 GiB.
Separately, a block that deleted the 200 oldest rows again and again passed all its earlier deletions in each statement.

## Streaming

| Option | Verdict |
|---|---|
| Buffer only the columns that the statement needs | An update needs all, and a publication can need all of a deleted row. Still linear in the rows. |
| Always read through a command view | Each small statement would pay for a mark, and it must know all its keys before its one lock request. |
| **Buffer the first 1,025 rows, then open a view and stream** | Chosen. A statement of that size takes no locks anyway, and nothing is written before the view opens. The view also skips a row that a join repeats. |

Beyond 2 MiB a buffered row keeps only its key and is read again. A join keeps its outer row in the slots that the modification overwrites, so they are restored before each further row.

**Cost.** The range read of a streamed statement is still open while its writes are staged, so it stays in the read set, as that of `INSERT ... SELECT` does.
A key that a foreign key can refer to still waits in memory for the end of the statement, but without the rest of its row.

## Draining in a block

The store's own cache of deleted ranges cannot help, because the rows are still in the snapshot. A transaction now remembers up to eight ranges that a tracked scan has found empty
behind more than 32 deleted entries (`DeletedRanges`), and later scans begin after them. The first scan's read validates the skipped part, so a range is forgotten as soon as any read leaves the
read set, and also at a rollback or a write into it. Each staging flush therefore costs one more pass.

Turning the deletions into a range deletion was rejected: it would also delete what commits there concurrently, and costs every shard.
