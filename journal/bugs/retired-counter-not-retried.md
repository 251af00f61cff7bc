# An autocommit `INSERT` got `40001` beside `ALTER SEQUENCE`

Found by an independent tester (a model), before any release had it. The client got "a concurrent transaction has changed the
sequence" although no output had been sent.

**Cause.** The reservation of a retired counter failed with a `SqlException`, and a session retries only a `TransactionException`.

**Fix.** It fails with `RetiredCounterException`, a conflict. A statement on a strict snapshot still runs again once, which
saves its block. Otherwise the attempt counts as a loss. After three losses the statement protects its catalog reads before it
runs again, so that frequent changes of the sequence cannot starve a long insert.

**Cost.** One more round trip for the failed attempt.

**Test.** `SequenceTest.retiredCounterIsARetryableConflict`.
