# Cached plans exhausted the heap

Found by an independent tester (a model). Short queries on a table of 400 columns, or with the literal `1e99999`, ended a node if
each had a request ID in a comment.

**Cause.** `StatementCache` weighed a plan by its text. A prepared statement also kept its plans after the cache had evicted them.

**Fix.** `PlanningState` estimates the heap of a plan from its nodes, values and catalog entries, and charges it while planning.
The cache drops all plans, those of prepared statements too, at 32 MiB. An execution is charged for the literals that it parses,
and for its plan beyond 256 KiB.

**Cost.** A prepared statement is planned again after the cache has overflowed.

**Tests.** `MemoryAccountingTest.dropsCachedPlansByTheirHeapSize` and `chargesLiteralsThatAreFarLargerThanTheirText`.
