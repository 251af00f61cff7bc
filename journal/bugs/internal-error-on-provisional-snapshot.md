# Concurrent writes of a hot row got `XX000`

**Found by.** An independent tester (a model). Version 0.3.0 has it too.

**How it showed.** Clients upserted and deleted one row by its key, while others updated it through an index. About one statement in 1,000 failed with
"has an entry without a row", or with a `NullPointerException`.

**Cause.** A provisional snapshot shows forwarded values and the client's own commits over older data, so a row can be newer than its index entries. That is by
design: every read of the older data is tracked, and the sequencer refuses the commit if another transaction has written that key since. A stale index entry
was removed by such a write, so nothing that follows from it can commit or reach the client. But only a `SqlException` made the node validate its reads before it reported an error.

**Fix.** Any exception on unvalidated reads does so now, in `RetryingExecutor` and, for the first statement of a block, in `StatementRepeater`. If the reads hold on
a strict snapshot, the error is real and is reported.

**Cost.** None.

**Test.** `RetryTest.staleIndexEntryWithoutItsRowIsNotRevealed`
