# A failed `NOWAIT` made its block fail after `ROLLBACK TO`

**Found by.** An independent tester (a model).

**How it showed.** A block got `55P03` for one seat, rolled back to its savepoint and sold another. If the first seat's holder committed a change, the block got `40001`.
So it did after `lock_timeout` or `statement_timeout`. PostgreSQL commits, also under `SERIALIZABLE`.

**Cause.** A statement reads its rows before it locks them, and the commit validated those reads.

**Fix.** If a query or modification fails with `55P03`, `40P01` or `57014` before it has a result, `ROLLBACK TO` discards its reads. An earlier read of the same row stays.
So do the reads behind any other error, and those of a statement that can change the session or call `setval`. If another read precedes the rollback, all stay, because two reads of a key share one entry.

**Regression, fixed.** Another independent tester (a model) committed a write skew through `currval`, which survives the rollback and showed whether the failed statement's reads had led to `nextval`.
The reads now stay once that has run. Those of a plain query stay too, because it streams its rows.

**Cost.** Such an error is not validated as a result: a client cannot infer from it that the statement's condition still matches a row.

**Tests.** `SessionActivityTest.readsOfAFailedStatementConflictOnlyIfItsErrorIsAResult` and `LockingTest.rollbackDiscardsOnlyTheReadsOfAFailedStatement`. On three nodes, 16 variants match PostgreSQL; 8 did before.
