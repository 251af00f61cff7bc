# SQL executor, catalog and sequences

## Problem

The executor serves two uses: a statement of a few rows 40,000 times a second, and general queries that only have to be
right and not absurdly slow. Under optimistic concurrency a plan also decides what conflicts, so it should read little.

## One frame for each statement

Every column, parameter and literal of a statement has a slot in one array, and operators pass no rows. A correlated
subquery, a lateral reference and the inner side of a join then need no mechanism: they read slots that are already set.
There is one join operator, a nested loop, whose inner side is an index lookup or a hash table built on the second probe.
The same hash lookup makes a correlated subquery without an index linear. A left join is an inner side that yields a null
row if it is empty, which commutes with the inner joins around it, so one greedy ordering handles both.

The ticket sale on a real node spent about 24 µs a transaction in the executor's own methods (958 samples at 999 Hz over
40,000 transactions), 4% of that node's CPU. I did not try code generation or batches of rows: there was too little to gain.

An index range is only an optimization: the filter evaluates every condition again. That is a few comparisons for each
row, and a range that is too wide cannot give a wrong result. An integer range of at most eight complete keys becomes
point reads, which need no iterator and are validated by hash; I did not measure that choice by itself.

## A statement must not see its own writes

Queries in a statement read the old state, and constraint checks read the new one. The options were an undo overlay that
every scan merges, or holding the writes back. Holding them back is simpler but doubles the memory of a bulk insert, so it
happens only if a written table is mentioned twice. `UPDATE` and `DELETE` read all their rows first, which excludes the
Halloween problem for lists of ranges too, at the price of a memory limit on their size.

## Catalog

One key for each name, read in every transaction and compared with the bytes from which the cached plan was made. There is
no invalidation protocol, no lease and no global schema version: the definition is in the read set, so a writer that
missed a change cannot commit, and a change to one table aborts no user of another. It costs one point read for each table,
which is about three of the ten reads of a ticket-sale transaction, and reads are the largest cost of the SQL threads.

## Sequences

A counter in the caller's transaction would serialize all inserts. A node reserves blocks in separate transactions; a block
that lasted under a second is followed by one four times as large, and the next is requested at the halfway point. `setval`
must end the other nodes' blocks, so it gives the sequence a new counter in the catalog, which makes it transactional.

Wrong guess: `setval` and `DROP` deleted the old counter. On review, a transaction with an older snapshot could then
restart that counter at zero and return used values. Counters are now never deleted.

## `SKIP LOCKED` in one request

Locking candidates one at a time would take a round trip for each skipped row. The operator sends a list, and the sequencer
grants the first free ones. The list is twice as long as the number of rows that recent executions of the plan skipped, so
the second request is rare. Candidates are read untracked and only the granted rows are validated. With 768 clients on one
event, three nodes on one loaded machine committed 7,400 transactions a second (half of them releases), without a `40001`.

## Joins without statistics

With 500,000 orders, a join filtered by `region = 7` scanned the orders and looked up each customer, although an index led
from the few customers to their orders. The planner assumed 1,000 rows for any equality on an index prefix, and a
selectivity of 0.3 for any filter. It now assumes 10 rows for a join condition and 0.05 for an equality. Separately,
lookups by unique key are memoized. Each change affects one of these queries. Milliseconds for 200,000 orders on three
nodes, old and new alternately, on a heavily loaded machine:

| Statement | Before | After |
|---|---|---|
| Filtered join (estimates) | 811 / 831 / 779 | 60 / 52 / 78 |
| Full join by primary key (memoization) | 682 / 742 / 375 | 534 / 608 / 768 |

Memoization gains nothing measurable at that size, presumably because the transaction's read set already caches 256 KiB of
values. With 1,000,000 orders and 100,000 customers the join took 3.3, 3.8 and 3.9 s with it, and 10.1, 12.7 and 6.8 s with
an equivalent `BETWEEN` condition that bypasses it, so it stays.

I considered switching to a hash join after many probes. It would put the whole inner table in the read set, and so cause
conflicts that the index plan does not have. [Spilling](query-spilling.md) later added it for large joins.

A scan costs about 1 µs a row, ten times PostgreSQL's parallel scan. Its profile is flat and mostly below SQL: RocksDB and
JNI about half, the merge of 16 shards 16%, row decoding 6%. [sql-read-path.md](sql-read-path.md) continues this.

## Differential testing

500 seeds of 300 generated statements agreed with PostgreSQL 15 after one fix: a qualified name in `GROUP BY` was reported
as ambiguous. The scripts found that `DROP TABLE` removed a sequence that another table's default used.

One difference was PostgreSQL's. `UPDATE ... WHERE seat_id IN (SELECT ... LIMIT 3 FOR UPDATE SKIP LOCKED)` changed 46 rows
there on a small table without statistics, apparently because it ran the subquery again for each row. Turnstile runs it
once. The script uses `= ANY (ARRAY(SELECT ...))`, which is right on both.

## OR

`OR` used no index: sysbench's `select_random_ranges` ran at 24 txn/s against PostgreSQL's 10,716, and each such statement conflicted
with every write to its table. Three ways to combine one index scan for each operand:

| Option | Verdict |
|---|---|
| Merge the key ranges of one index | Keeps the order, but cannot serve `id = 1 OR email = 'a'`. Not built. |
| Concatenate the scans, and keep the row keys in a hash set | Memory grows with the result, and a read-only query could no longer stream. Not built. |
| Concatenate the scans, and let only the scan of a row's first true operand return it (chosen) | No memory. It evaluates the earlier operands again, as the filter above does anyway. |

An `OR` across the tables of a join also implies one on each table, which is added as a condition. On the 1,000 rows of
`PlanningTest`, three such statements read at most 7, 25 and 15 entries.

Merging simple views into the reading query was drafted and dropped: `GROUP BY` would have seen through a view's columns, and
accepted statements that PostgreSQL refuses.

## Conditions on another relation

ORMs filter orders by their customer's email with `LEFT JOIN`, with `EXISTS`, or through a view, and each form scanned
all orders. `JoinRewriter` handles the three.

- A view is planned again with the condition. Merging it into the outer join tree would also serve join conditions, but
  changes name resolution, grouping checks and locking, where a mistake is a wrong answer.
- `EXISTS` becomes `IN` only if its own conditions fix a unique key. Without statistics, `status = 'active'` looks just as
  selective, and would load every customer to test one order.
