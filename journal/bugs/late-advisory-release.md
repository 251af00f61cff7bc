# Advisory releases delayed errors in an outage, and were late in a query string

Found by an independent tester (a model).

**Symptom.** Without a majority, a block with an advisory lock got the error of `statement_timeout = '2s'` after 34 s, and that of `COMMIT` after 64 s.
Separately, `SELECT pg_advisory_unlock(1); SELECT pg_advisory_lock(2)` as one string waited while it still held lock 1, so another session got `40P01`.

**Cause.** The release preceded the error and waited for a sequencer without interruption, as did requests and renewals. Only an explicit block released locks before its end.

**Fix.** Requests and renewals obey timeouts and cancel requests until their commit is sent. A release passes to the background after 1 s if the statement is
interrupted or the sequencer does not respond. The errors now come after 3 s and 35 s.

An implicit transaction that has not written releases an unlocked lock once the rest of the query string only reads, output is sent, or a statement waits for another advisory lock.
Until then a retry needs it. The first version released a lock that the same string had taken at its unlock. An independent tester (a model) then got `40P01`,
because the retry requested it while holding the first attempt's row locks (`retryDoesNotWaitForALockThatItsQueryStringUnlocked`).

**Cost.** After the release of a lock that the session held before the transaction, the node does not retry a conflict, as in an explicit block.

**Open.** Such a lock stays while a later statement waits for a row. Releasing it always was rejected, because `SELECT pg_advisory_unlock(1); UPDATE ...` would then get `40001`.

**Test.** `InternalTransactionWaitTest`, `AdvisoryLockRetryTest.unlockInAQueryStringPrecedesALaterWait` and `unlockInAQueryStringPrecedesALaterRead`.
Expected failure: `unlockInAQueryStringPrecedesALaterWaitForARow`.
