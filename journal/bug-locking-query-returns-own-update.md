# A locking query returns a row that its own statement updated

Found by an independent tester (a model), also in 0.3.0. `WITH u AS (UPDATE t ... RETURNING id) SELECT t.* FROM u JOIN t USING (id) FOR UPDATE OF t`
returns the old row. PostgreSQL skips it.

**Probable cause.** `ChangedRowFilter` and `RecheckedResult` skip only rows that a later statement has changed.

**Still open.** [The fix for cursors](bug-locking-cursor-returns-changed-row.md) does not cover it, and no other was attempted.

**Test.** `ExcludedRowEffectsTest.lockingQuerySkipsARowThatItsOwnStatementUpdated` is expected to fail.
