# A subscription skipped changes while its publication was missing

**Found by** an independent tester (a model).

**How it showed.** On PostgreSQL 18, 100 rows that were committed between `DROP PUBLICATION` and `CREATE PUBLICATION` never arrived, without
an error.

**Cause.** PostgreSQL 15 ends the stream there. Version 18 sends a warning with `55000`, which the driver collects and nothing read.

**Fix.** The receiver checks the warnings before it passes on a position, so the subscription stops as on version 15. Its session sets
`client_min_messages`, which could hide them.

**Test.** `SubscriptionStreamTest.missingPublicationStopsTheSubscription`.
