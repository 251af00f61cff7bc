# An ordered SKIP LOCKED claim conflicted with a row that did not match

**Found by** an independent tester (a model).

**How it showed.** A worker claimed the first job with `queue_id = (SELECT ...)`. It got `40001` when an earlier job of another queue changed.

**Cause.** The [phantom check](../skip-locked-phantoms.md) runs without the transaction, so it omitted every condition with a subquery.

**Fix.** `RowMatcher` copies the result of an uncorrelated scalar or `EXISTS` subquery that the statement has evaluated. The subquery's own reads
are validated like any others.

**Still open.** The check omits a condition with a correlated subquery, `IN (SELECT ...)`, `ANY`, `ALL` or `ARRAY(SELECT ...)`. The first needs
reads during validation, and the others would retain a result of any size until the commit.

**Test.** `SkipLockedIsolationTest.conditionWithASubqueryConflictsWithAMatchingRow`. The open part is an expected failure in
`conditionWithACorrelatedSubqueryConflictsWithNoOtherRow`.
