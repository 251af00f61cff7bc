# A locking query returns a row that its own statement updated

Found by an independent tester (a model), also in 0.3.0. `WITH u AS (UPDATE t ... RETURNING id) SELECT t.* FROM u JOIN t USING (id) FOR UPDATE OF t`
returns the old row. PostgreSQL skips it.

**Cause.** `ChangedRowFilter` skipped only rows that a later statement had changed. A statement's own writes are held back in its `WriteBuffer`.

**Fix, in part.** The filter also skips a row with such a write: before a bounded sort, before the lock and, without a `LIMIT`, again when the row is returned.

**Open.** Under a `LIMIT`, a row that changes after its lock is still returned. Applying the last check there too returned too few rows, because none replaced the skipped one.
A `WITH` query can be computed in one step, where PostgreSQL interleaves it with its consumer, so a join of a locking and a data-modifying one can skip more or fewer rows.

**Cost.** Up to three lookups for each locked row of a statement that writes a table that it reads.

**Tests.** `ExcludedRowEffectsTest.lockingQuerySkipsARowThatItsOwnStatementUpdated`, `lockingQuerySkipsARowThatItsStatementUpdatesAfterTheLock` and `rowsThatItsOwnStatementUpdatedDoNotCountForTheLimitOfALockingQuery`.
`lockingQueryWithALimitStillReturnsARowThatItsStatementUpdatesAfterTheLock` is expected to fail.
