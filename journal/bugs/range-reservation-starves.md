# Taking a range of a sequence starved

**Found by** an independent tester (a model).

**How it showed.** Three clients that repeated `SELECT setval('s', nextval('s') + 99)` got 9 to 21 ranges in 25 s, and some timed out after 10 s.
The other sessions' `nextval` lost 95% of its rate.

**Cause.** The retry protected its read of the counter. Its own reservation, a separate transaction, waited 1 s for that protection. The others'
reservations timed out at the same moment, and failed the retry.

**Fix.** A reservation for which such a retry waits ignores all locks at once, and the retries of one definition's changes queue.

**What failed.** Ignoring only the protections helped a default sequence, but one with `ORDER` still got 13 ranges: a reservation that waited for the
protection held the counter's lock. Ignoring that too gave 12, because the three retries shared their protections, and each one's reservation failed
the others. A retry had declared no writes in the catalog.

**Tests.** `SequenceTest.retriedRangeReservationDoesNotWaitForItsOwnProtection`, `RetryLockTest.retriesThatChangeOneDefinitionQueue`.
