# A subquery locked rows that the enclosing `WHERE` excludes

Found by an independent tester (a model). `SELECT * FROM (SELECT * FROM seat FOR UPDATE) q WHERE id = 3` locked every seat, so another
session's `SKIP LOCKED` returned none. A subquery's `pg_try_advisory_lock` or `nextval` also ran for the excluded rows.

**Cause.** Conditions were pushed only into subqueries without locks, sorts and volatile calls, as a matter of speed.

**Fix.** `JoinRewriter.pushBelowEffects` plans the joins of such a subquery again with each condition that reads no other relation and no
volatile column, and with the constants that equalities imply. It stops at `LIMIT` and `OFFSET`. The enclosing query repeats the condition, so a
row with invalid data is left to it. A row that changed before its lock still makes the statement run again.

**Second fix.** An uncorrelated condition also passes set-returning functions, and `DISTINCT`, windows and `GROUP BY` if it reads only plain columns among their keys.
Of 756 queries on real nodes, all returned PostgreSQL's rows. The number of `nextval` calls became PostgreSQL's in 200, still differs in 122, and stopped matching in none.

**Third fix.** A condition also passes computed keys, and enters a `UNION` if every input accepts it and has plain columns or constants there. Both exclude types with distinguishable equal values, such as `numeric`.
Of 2,500 queries on real nodes, all returned PostgreSQL's rows. The number of `nextval` calls became PostgreSQL's in 116, still differs in 396, and stopped matching in none.

**Fourth fix.** A condition enters an `INTERSECT` by the same rule, unless it contains an `EXCEPT`, which also stops PostgreSQL.
Of 600 queries on real nodes, all returned PostgreSQL's rows. The locks became PostgreSQL's in 196, still differ in 26, and stopped matching in none.
For example, `id % 2 = 1` precedes `pg_try_advisory_lock(id)` in an input's `WHERE`, whereas PostgreSQL makes the call first and also locks some excluded rows.

**Failed attempts.** Entering each input of a `UNION` separately, also through computed columns, made 141 of those queries stop matching: PostgreSQL often pushes nothing if one input has a `LIMIT` or another type.
Moving a volatile condition below the locks made `pg_try_advisory_lock(id) ... LIMIT 1` above `SKIP LOCKED` take the locks of all spare candidates.

**Still open.** PostgreSQL also pushes a volatile condition, passes the computed columns of a `UNION` or `INTERSECT`, and passes those operators with a correlated condition.
A correlated one would [run the subquery for each outer row](correlated-condition-rescans.md). The following case was not attempted.
`WITH c AS (... FOR UPDATE) ... WHERE id IN (TABLE c) AND id = 2` also locks every row, because `IN` reads all of `c`. PostgreSQL stops at the match, and locks two.

**Cost.** Such a subquery is planned twice. Under a correlated condition it runs again for each outer row.

**Test.** `ExcludedRowEffectsTest`, whose values were compared with PostgreSQL 15, and the script `volatility.sql`. Two cases of
`RowLockingTest.locksOnlyTheRowsThatAnEnclosingQueryReads` expected the excess locks. They keep those values with `OFFSET 0`.

**Failed attempt, undone.** `id IN (TABLE c) AND id = 2` stopped at its first match. An independent tester (a model) showed that a second scan of `c` then missed rows, that returned rows
were not locked under `DISTINCT`, and that a late match got `53200`.
