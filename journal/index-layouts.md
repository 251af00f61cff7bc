# A layout for each index

## Problem

An entry was a key of all its components with an empty value, and nothing recorded how or by which release it was written. So:

- A purchase in `shop` read its customer's ten rows only for `total_cents`: 31 to 37% of a statement.
- A uniqueness check was a prefix scan, with an iterator in every sorted run: 40% of the SQL threads of a load.
- The Bloom filters hold the first 19 bytes of a key. A prefix of one integer is shorter, so its scan sought in every run.
- Every write carried the semantics of earlier releases: a search for other spellings under `lower`, a second `IntervalStyle`, and a read
  of a whole relation after 20,000 probes. The user had to find and recreate those indexes.

## Design

`IndexLayout` is part of each index's definition; [formats](../docs/formats.md#rows-and-catalog-version-5) has the bytes. `ReleasedEntries` is
the only code that knows what earlier releases computed, and reduces that to the layout `STALE`. A node rebuilds every stale or unique old index with the
[sorted build](sorted-index-build.md), under a new relation ID, and one commit replaces the old entries. All of that is ordinary transactions, so a
power loss needs no case of its own.

| Question | Choice | Rejected |
|---|---|---|
| Where is the second set of entries declared? | In the index's own definition (`Build`). It survives renames, and every path that deletes an index deletes it too. | An unpublished twin, which every reader of the list must skip. `pendingIndexes`, which any schema change discards. |
| A unique key with a null | All components stay in the key, so nulls are distinct. | A second relation for them, which ordered scans would have to merge. |
| Stored duplicates, such as `É` and `é` | The index keeps the primary key in the key, and refuses new duplicates by a prefix scan. It gets the default layout once they are gone. | Failing the rebuild leaves the table scans forever. Dropping an entry hides a row. |
| Does a writer read the new entries during a rebuild? | No: a scan of the old entries has shown that there is no duplicate, and they refuse new ones. | Checking both makes a user's transaction conflict with the build's chunks. |
| A stale unique index until its rebuild | Its entries are ignored, and a statement with a new key scans the table (`UniqueKeySearch`, 100 lines). | Keeping the search for spellings is the code that was to go. Making writers wait is not online. |

The last row is the cost. A unique `lower(email)` from 0.2.0 took 2 ms for each new key without end; now it takes a table scan for the length of one rebuild.
An index on an interval's text is still evaluated with the default style, because its expression stays mutable.

A first draft chose `UNIQUE_KEYS` at once and fell back when the backfill met a duplicate. That loses a row: the build writes the entry of one
duplicate, a writer deletes the other and with it that key, and the build never sees two rows.

## A prefix filter for integers: built and removed

The commit "Give each index a layout, and build indexes by a parallel sort" padded the first component of an entry to the 19 bytes that the filters hold. That needed no change in the store,
and the files did not grow. I expected it to halve the scan of a customer's entries. CPU time on six shared cores:

| Measurement | Plain | Padded |
|---|---|---|
| Bare RocksDB, 1.5 million entries in seven sorted runs, 7.5 for a customer, all cached; five alternating runs | 44, 34, 34, 30, 30 us | 38, 30, 27, 24, 24 us |
| The same with a cache of a third of the files | 41, 29, 42, 47, 25 us | 27, 35, 46, 39, 29 us |
| `shop-covered` on one node with 384 MiB: the scan's RocksDB iterators as a share of the SQL threads, once | 9.6% | 11.4% |

A filter probe of a partitioned filter costs nearly what the seek in a small run does, and the iterator's construction stays. Six microseconds are about 1% of a statement.
The padding also cost 13 bytes of log for each entry, and a rebuild of every non-unique index at the upgrade. Without it those keep their entries.
It was not measured with index blocks on a slow disk, where it would save reads.
