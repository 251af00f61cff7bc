# A correlated condition scanned a volatile subquery for each outer row

Found by an independent tester (a model), as a regression of [an unreleased fix](bug-locks-of-excluded-rows.md).
`SELECT count((SELECT r FROM (SELECT 1) one LEFT JOIN (SELECT id, random() r FROM item) q ON q.id = o.id)) FROM item o` exceeded a timeout of 10 s on 10,000 rows.

**Cause.** The pushed condition makes the subquery run for each outer row. It was a `PushedCondition`, which no index or hash table serves.

**Fix.** `JoinRewriter` pushes a comparison of a column with an outer column as a `Comparison`.

**Failed attempt.** With any outer expression as the operand, the index probe for `g <> 0 AND id = 4 / g` divided by zero.

**Still open.** An equality with a computed operand, or above `GROUP BY`, still scans for each outer row.

**Cost.** Without an index, the table's rows go into a hash table, as in any correlated subquery.

**Test.** `ExcludedRowEffectsTest.correlatedEqualityDoesNotScanTheSubqueryForEachOuterRow` counts the reads, and
`someCorrelatedEqualitiesStillScanTheSubqueryForEachOuterRow` has the open forms.
