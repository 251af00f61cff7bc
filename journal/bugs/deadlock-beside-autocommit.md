# A block got `40P01` beside `FOR UPDATE` in a batch, an upsert or a `WITH` query

**Found by.** An independent tester (a model), as a gap in [the fix for the lock order](deadlock-despite-key-order.md).

**How it showed.** From 20% to 99% of the blocks failed beside clients that ran the same statements without a block: an `UPDATE` and then `FOR UPDATE` in one query string, an upsert of rows 2 and 1,
or a `WITH` query that updates another table.

**Cause.** `FOR UPDATE` took its lock before the postponed locks of the earlier statements. The last statement of an implicit transaction recorded no order, so its commit locked in key order.

**Fix.** A lock request that waits begins with the postponed keys, and omits them if they exceed the sequencer's limit. The last statement records its order for the commit, and still requests no lock.

**Cost.** No further round trip. The commit of an upsert or a `WITH` query has 8 more bytes for each row before its last step. That of a statement with one step, such as a plain `UPDATE`, is unchanged.

**Test.** `LockingTest.batchThatWaitsForALaterRowHoldsItsEarlierOnes` and `explicitLockOmitsPostponedLocksBeyondTheSequencersLimit`; `RowLockingTest.autocommitStatementRecordsItsLockOrder`.
