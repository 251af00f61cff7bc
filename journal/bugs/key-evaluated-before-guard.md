# A lookup evaluated its key before the guard

Found by an independent tester (a model), also in 0.3.0. In a correlated or lateral subquery, `WHERE g <> 0 AND t.id = 4 / g` gave `22012`, and
`s ~ '^[0-9]+$' AND t.id = s::int` gave `22P02`, where PostgreSQL returns rows. So did bounds, lists, `LIKE` prefixes, hash keys and guards on parameters.

**Cause.** A scan computes its keys when it opens, and its filter runs only on the rows that it finds. PostgreSQL first checks the conditions that read no column of
the scan. Also, a correlated subquery's hash table evaluated its keys and local conditions on all rows, even those that `t.kind = o.kind` excludes for every outer row.

**Fix.** No scan is skipped or repeated unless it has failed, so volatile calls run as often as before.

- After a data error, `GuardedScan` evaluates the conjuncts that read no column of the relation, and ends the scan if one is not true. It lies above `Memoize`, whose key lacks the guard's columns, and around each branch of an `OR`. `SharedScan` checks them before it computes its range.
- `HashLookup` leaves a row whose key or probe fails to the filter above it. A correlated subquery does the same for its local conditions.
- `IN` over an empty subquery, which `EXISTS` can become, ignores a data error of its left operand.

**Rejected.** A scan without the failed key would read the whole table for each guarded row. Checking the guards first would change how often an uncorrelated volatile subquery runs.

An error inside a subquery with row locks or volatile calls is not suppressed by a guard outside it, because a part of its effects would remain. There, [the guards run first](subquery-locks-beside-false-condition.md).

**Cost.** One exception for each guarded outer row. A correlated hash lookup repeats local conditions that can fail on its matches. Rows whose hash key fails are filtered for each probe,
and all rows for a failed probe without a guard.

**Tests.** `guards.sql` in `PostgresDifferentialTest`, and `ExcludedRowEffectsTest.guardedKeyErrorDoesNotScanTheTable`.
