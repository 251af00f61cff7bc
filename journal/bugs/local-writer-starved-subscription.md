# A client's writes to one row starved a subscription

**Found by** an independent tester (a model).

**How it showed.** A source transaction of 30,000 rows failed with `40001` for as long as a client updated one of them 20 times a second.

**Cause.** The pieces of a large transaction are not retained, so a conflict ended the worker. Each new worker made a first attempt, without
locks.

**Fix.** The worker starts its stream again itself, and first locks the tables that the lost attempt wrote. Their local writers wait for
that transaction.

**Test.** `SubscriptionStreamTest.localWriterDoesNotStarveALargeTransaction`.
