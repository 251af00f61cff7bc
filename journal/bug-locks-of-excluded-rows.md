# A subquery locked rows that the enclosing `WHERE` excludes

Found by an independent tester (a model). `SELECT * FROM (SELECT * FROM seat FOR UPDATE) q WHERE id = 3` locked every seat, so another
session's `SKIP LOCKED` returned none. A subquery's `pg_try_advisory_lock` or `nextval` also ran for the excluded rows.

**Cause.** Conditions were pushed only into subqueries without locks, sorts and volatile calls, as a matter of speed.

**Fix.** `JoinRewriter.pushBelowEffects` plans the joins of such a subquery again with each condition that reads no other relation and no
volatile column, and with the constants that equalities imply. It stops at `LIMIT` and `OFFSET`. The enclosing query repeats the condition, so a
row with invalid data is left to it. A row that changed before its lock still makes the statement run again.

**Second fix.** An uncorrelated condition also passes set-returning functions, and `DISTINCT`, windows and `GROUP BY` if it reads only plain columns among their keys.
Of 756 queries on real nodes, all returned PostgreSQL's rows. The number of `nextval` calls became PostgreSQL's in 200, still differs in 122, and stopped matching in none.

**Still open.** PostgreSQL also pushes a volatile condition, passes set operations, and passes those operators with a correlated condition or a computed key.
A correlated one would [run the subquery for each outer row](bug-correlated-condition-rescans.md). The others were not attempted.
`WITH c AS (... FOR UPDATE) ... WHERE id IN (TABLE c) AND id = 2` also locks every row, because `IN` reads all of `c`. PostgreSQL stops at the match, and locks two.

**Cost.** Such a subquery is planned twice. Under a correlated condition it runs again for each outer row.

**Test.** `ExcludedRowEffectsTest`, whose values were compared with PostgreSQL 15, and the script `volatility.sql`. Two cases of
`RowLockingTest.locksOnlyTheRowsThatAnEnclosingQueryReads` expected the excess locks. They keep those values with `OFFSET 0`.
