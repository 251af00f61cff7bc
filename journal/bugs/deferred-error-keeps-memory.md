# A subquery kept its memory after a deferred error

Found by an independent tester (a model). A view's subquery failed for each of 1,990 [excluded rows](excluded-row-raises-error.md), and the query got `53200`.

**Cause.** Aggregations, sorts, windows, `INTERSECT` and `EXCEPT` read their input when they open, and only their cursor released that memory. An error used to end the statement.

**Fix.** `MemoryReservation.openOperator` releases it when opening fails.

**Cost.** None.

**Test.** `MemoryAccountingTest.releasesTheMemoryOfASubqueryWhoseErrorIsDeferred`, with an aggregation.
