# A batch of single-row writes ignored a cancel request, and committed

**Found by.** An independent tester (a model).

**How it showed.** `pg_cancel_backend` returned true early in a pipeline or query string of 15,000 updates. All of them ran and committed. A query
string also ignored termination.

**Cause.** Cancellation was checked every sixteenth row of a statement, for each returned row, and in waits. A short write without `RETURNING` reaches
none of those.

**Fix.** `Session.execute` checks before each query or modification. Commands that end a transaction still report their real outcome.

**Cost.** None.

**Test.** `QueryProtocolTest.cancelRequestBetweenShortWritesEndsTheirBatch`
