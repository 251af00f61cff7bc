# A portal saw a write that followed its Bind

**Found by.** Reading; an independent tester (a model) reproduced it, and found the faults of the first fix.

**How it showed.** Bind of a query, an `INSERT`, and then the portal's first Execute returned the new row.

**Cause.** A portal began to run at its first Execute, and only running portals were detached before a write.

**Fix.** A write first starts every bound query that has no effects, without computing a row. Each open portal and cursor then takes a savepoint, and reads
through `Transaction.hideWritesAfter`, which ignores the later writes.

**Failed attempt.** The write first buffered those rows. A large result failed it with `53200`, its timeout broke the cursor, which repeated the `57014`, and
`currval` ran too early. Leaving out queries with `currval` let them see the write.

The first savepoints leaked unless cursors closed newest first, so a large transaction got `54000`. A tester found that. They can now be released in any order
(`StagingTest.savepointsThatAreReleasedOldestFirstKeepNoWritesInMemory`).

**Cost.** The savepoint keeps the earlier buffered writes in memory. If a later statement moves the snapshot, the remaining rows come from the new one, at which the
whole transaction is serialized. A bound modification begins at its Execute, as in PostgreSQL. [Queries with effects](bound-query-with-effects.md) were fixed later.

**Test.** `PortalTest.boundQuerySeesNoLaterWrite`, `writeDoesNotBufferABoundQuery` and `cursorSeesEarlierWritesAndNoLaterOnesAcrossARollback`;
`KnownProtocolIssuesTest.boundQueryWithLastvalSeesNoLaterWrite` and `cursorSurvivesTheTimeoutOfAnotherStatement`;
`StagingTest.readsCanIgnoreTheStagedAndBufferedWritesAfterASavepoint`
