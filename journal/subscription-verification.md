# What makes a subscribed table ready, and a source trusted

## Problem

A resumed copy assumed that its table was a subset of the source's. Testers (models) broke that in four ways, each without an error:
[a wrong operator](bugs/resumed-copy-skipped-citext-rows.md), [a narrower key](bugs/resumed-copy-skipped-conflicting-row.md),
[a partition's identity](bugs/copy-skipped-partition-deletions.md) and [a client's row](bugs/restarted-copy-deleted-local-rows.md).
A stream likewise assumed that [equal LSNs meant an equal history](bugs/subscription-resumed-on-restored-source.md).
In each table below only the chosen option was built. The others were rejected by reasoning.

## The copy

| Option | Result |
|---|---|
| Fix the four causes only | Leaves copies that 0.4.0 began, and changes that the source does not publish. |
| Overwrite a row that exists | Merges two rows under a narrower key. |
| Compare a digest of all rows | Transfers the table twice, and an adapted column type has another text. |
| **Compare the row counts in a new round, and each row that the copy skips** | Chosen |

The tail stands at the round's snapshot, so both counts belong to one LSN. Too few rows repeat the copy over the existing ones. Too many, or a
row that differs, truncate the table if it provably has only the source's rows, and are otherwise an error. A table that was copied from a
single snapshot is not counted.

The proof is a mark in the table's catalog entry, which every writer reads already. A key beside the subscription would have added a read to
each write of every table. `READ ONLY` itself would have needed a record of who set it, and a rollback to 0.4.0 would have left it set.
The first version of that proof was wrong: it ignored [a second subscription that had been dropped](bugs/resumed-copy-deleted-other-subscription-rows.md).
The mark now records that too.

**Cost.** One more snapshot, and one scan on each side, during which the tail waits and the source keeps its log. It was not measured on a large
table. Clients cannot write a table during its copy. A source that detaches partitions more often than a copy takes never finishes it.

**Not covered.** An unpublished update of a copied row, and unpublished insertions and deletions that cancel out. `migrate cutover` compares those.
That is inherent in logical replication, and no effect of resuming: the source can make the same change just after the single snapshot of an
uninterrupted copy, or after any comparison, and the stream carries nothing of it. Only a source that stops changing can be proved equal.

## The source's history

| Option | Result |
|---|---|
| Store the first error permanently | Misses a source that passes the applied LSN before the subscriber connects, and stops for good at a standby that only lags. |
| Require the slot to be at the applied LSN | A crash returns the slot to its last checkpoint. |
| **Let the source repeat the last applied commit, and compare its LSN and timestamp** | Chosen |

A restore also returns the slot, so the source decodes again from before the lost transactions. Any other commit below the applied LSN, or the
absence of the stored one, is a gap. Nothing is confirmed until the check has passed, so the error repeats without being stored.

**Cost.** One more small write in each applied batch. A new stream can receive its last transaction again.

**Not covered.** A slot that someone creates anew on the restored source, between the last applied commit and the applied LSN.
[A subscription from 0.4.0](bugs/upgraded-subscription-resumed-on-restored-source.md), until it first connects after `finalize`.
