# A correlated condition scanned a volatile subquery for each outer row

Found by an independent tester (a model), as a regression of [an unreleased fix](locks-of-excluded-rows.md).
`SELECT count((SELECT r FROM (SELECT 1) one LEFT JOIN (SELECT id, random() r FROM item) q ON q.id = o.id)) FROM item o` exceeded a timeout of 10 s on 10,000 rows.

**Cause.** The pushed condition makes the subquery run for each outer row. It was a `PushedCondition`, which no index or hash table serves.

**Fix.** `JoinRewriter` pushes a comparison of a column with an outer column as a `Comparison`.

**Failed attempt.** With any outer expression as the operand, the index probe for `g <> 0 AND id = 4 / g` divided by zero.

**Second fix.** Any other equality is the key of a `HashLookup`, in which a data error matches every row, so that guards still apply. Above `GROUP BY` the groups
go into such a table, unless they depend on the outer row or have side effects. Those are computed for each outer row, as in PostgreSQL.

**Cost.** Without an index, or with a computed operand, the table's rows go into a hash table, as in any correlated subquery.

**Test.** `ExcludedRowEffectsTest.correlatedEqualityDoesNotScanTheSubqueryForEachOuterRow` counts the reads. On real nodes, 798 combinations of subqueries and
conditions gave the same results before and after the second fix.
