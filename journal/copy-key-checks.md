# Checking the keys of `COPY` in sorted batches

## Problem

A load of `shop` took twice PostgreSQL's time. The SQL threads had 62% of the node's CPU, and of theirs 40% was the unique check and 31% the foreign key, one row at a time.

## Options

| Option | Result |
|---|---|
| **A [layout](index-layouts.md) in which the unique check is a lookup** | Kept. The SQL threads fall to 38% of the node, and all three checks' reads to 17%. |
| Buffer 4,096 rows, and read each index's keys in order | Built as the commit "Read the keys that COPY checks in sorted batches", and reverted. |
| Merge the sorted keys with a scan | Not built. The workload's 2,000 rows are one key in 50 of the parent table and fewer of the index, so a scan passes more entries than the lookups cost. |
| RocksDB's multi-key read | [Measured earlier](cold-reads.md): under 5%. |

In the experiment every second statement sorted, so one profile of a 384 MiB load has both, on equal data and under the same contention:

| Samples, of 5,215 for the node | Input order | Sorted |
|---|---|---|
| Reads from the store | 370 | 241 |
| The whole insertion, with the sort and the second lookup in the read set | 642 | 597 |

Sorting saves a third of the reads' time, through the processor's caches. That is 1.7% of a load if every statement sorts, and 5% if the sort and the second lookup were free. It would
also report a violation thousands of lines late. I had expected the checks to be most of the gap; after the new layout they are not.

## What remains

512 MiB on six shared cores, alternating, as wall seconds / the node's processor seconds: release 0.3.1 took 17.5 / 57 and 22.1 / 60, this build 11.8 / 36 and 23.6 / 41, and PostgreSQL 15
8.3 and 9.5 s. The load takes a third less CPU, and still **misses** PostgreSQL's time.

The profile is flat: parsing 7%, the write set 4%, garbage collection 9 to 13%, the sequencer and the commit's encoding 13%, apply and flush 16 to 18%, compilation 7 to 10%.
A large gain needs a load that writes sorted files once, and does not pass each row through the log.

With [packed tokens](stored-bytes.md) the same load into a new process took 43 processor seconds in each of three runs on saturated cores, and 13 to 19 s against PostgreSQL's 7.3 and 8.6. Packing is 3% of the node's samples.
The SQL threads are 39%, of which the three key checks are 46%; garbage collection is 14%, and the compiler 8%.
