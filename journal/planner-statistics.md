# Planner statistics, and long key lists

**Problem.** Every equality had the same selectivity. With indexes on `status` and `customer_id`, `status = 'paid' AND customer_id = 77` read all 100,000 orders
through whichever index was older, and two blocks that updated different customers conflicted. Separately, 1,001 operands of `OR` became a full scan,
and two `IN` lists of 300 values cost 90,000 lookups where two of 400 cost 400 scans.

## Collection

Shards are hash-partitioned LSM trees, which cannot return the row at a given rank. Only the last option was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| A scan with a reservoir | Costs the table's size. |
| Seeks to random keys between the least and the greatest | Uniform only for dense integers and UUIDs, and gives no row count. |
| RocksDB's approximate sizes | They count dead entries and compressed bytes, and omit the write buffers. |
| Sketches that each write updates | Work in every transaction, and nothing for existing data. |
| Probing the candidate indexes in each execution | Never stale, but each execution pays, and it cannot order joins. |
| **Random descents in the trie of the keys** | Needs only seeks. The top levels give 128 buckets with exact bounds; one descent from each estimates its size. |

A descent by key finds a rare value among few, such as 40 pending orders, but would miss one common value among many, such as a customer with half of all orders.
The rows that the primary index's descents end at do show it, so such values get buckets of their own. Indexes on expressions, and the primary index, lack this step.

`StatisticsTest` reads these counts from an in-memory store:

| Key | Estimate of 10,000 rows | Entries read | Estimate of 100,000 rows | Entries read |
|---|---|---|---|---|
| Consecutive integers | 10,000 | 3,125 | 100,256 | 5,018 |
| Squares | 10,370 | 3,758 | 102,086 | 6,011 |
| UUIDs | 10,108 | 5,563 | 100,064 | 9,594 |
| Email addresses | 9,999 | 3,462 | 110,355 | 5,984 |

On one real node with 16 shards, a table with a UUID key and three secondary indexes was estimated at 204,672 of 200,000 rows, and 1,975,808 of 2,000,000.
`ANALYZE` took 0.35 to 0.82 s and 1.4 to 5.2 s, on a machine with a load average of up to 180. I had expected less growth. The profile of the larger table shows
RocksDB seeks: each of our seeks is one in every shard. The smaller table was presumably still in the write buffers. Descending in one shard would divide the cost by 16,
but transactions do not expose shards. Nothing was measured beyond memory.

## Storage and refresh

Statistics are rows of relation 7, so a joiner copies them, and reads one key for each index at its first plan. Statistics private to each node would have
every joiner sample at the moment when it is busiest.

Counters of modified rows were the first design for the trigger. Each node sees only its own writes, a restart loses them, and a long load passes the threshold before
it commits. So a table in use is sampled again after a period that grows with the cube root of its size, with a pause of 100 times the last refresh. The sample depends only
on the keys, so an unchanged table writes nothing. My first period had a minimum of 5 s, for which a table that was loaded right after its creation kept the statistics of an empty one. It is now 1 s.

A table with one index and no join is never sampled, and the lookup of one unique key never consults statistics. So no plan of the `sale` mix depends on them. After runs of
`shop` and `shop-covered`, `seats`, `orders` and `audit` had none, and the customer's orders were read through the same indexes as before.

## Plans

- A plan keeps the estimates that chose it, and each execution recomputes them with its own values: one key encoding and a binary search for each. A fourfold difference
  selects or creates another cached plan. This one mechanism covers skewed values, parameters and new statistics.
- Every table is assumed to have gained 1,000 rows, and a rare value up to 100. An empty table therefore gets the plans of the fixed selectivities.
- A full scan conflicts with every write, so it replaces only an index scan of half of the table, and never under `LIMIT`: a queue's matches are all at its end.

## Key lists

- An `OR` of equalities on the same columns becomes an `IN` list, which is linear. Another `OR` has no limit on its operands any more, but still tests each row against them.
  For 1,000, 1,001 and 10,000 keys of 100,000 rows, with planning, on the loaded machine: 92, 102 and 596 ms with equalities; 377, 215 and 3,773 ms with ranges.
- No threshold suits a product of lists, because either the scan of a prefix or the lookups can be far cheaper. Above 1,024 combinations, a scan reads the prefix, and switches to lookups
  once it has read as many entries as they would take. Smaller products stay exact, since a scanned prefix conflicts with more writes.
