# An implicit transaction was retried without end

Found by an independent tester (a model).

**Symptom.** `SELECT sum(total) FROM orders; UPDATE counters ...`, as one query string or pipeline, got no answer while other
clients kept writing.

**Cause.** After three losses a transaction protects its reads. Outside a block only its writing statements did, so the query's
reads had always changed by then.

**Fix.** After three losses, a query also protects its reads if another statement of its implicit transaction may follow.

**Cost.** Such a query is read into memory, as in a block.

**Test.** `RetryTest.starvingImplicitTransactionProtectsTheReadsThatPrecedeItsWrite`.
