# A failed cursor no longer existed after `ROLLBACK TO`

**Found by.** An independent tester (a model).

**How it showed.** A `FETCH` failed inside a savepoint. After `ROLLBACK TO`, both `FETCH` and `CLOSE` gave `34000`. PostgreSQL gives `55000` for the fetch, and closes the cursor.

**Cause.** The error removed the cursor, so that it could not continue without the rows of that fetch.

**Fix.** `Cursors` releases the result, but keeps the name until `CLOSE` or the end of the transaction that declared it.

**Cost.** None.

**Test.** `PortalTest.failedCursorExistsUntilItIsClosedOrItsTransactionEnds`
