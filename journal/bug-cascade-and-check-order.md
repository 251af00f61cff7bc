# Cascades and checks ran in another order than PostgreSQL's

An independent tester (a model) saw self-referencing cascades succeed where PostgreSQL gives `23503`. A comparison of about 19,000 random transactions on
tables with one or two such keys, against PostgreSQL 15 and 0.3.0, confirmed that and found the opposite case. None stored an orphan.

**How it showed.** With two `ON UPDATE CASCADE` keys `a` and `b`, `UPDATE t SET id = id + 10, b = 2` got `23503` where PostgreSQL succeeds.

**Cause.** When a cascade changes a row, PostgreSQL discards the row's queued checks and queues new ones. Here they kept their position.

**Fix.** A failing check moves to the end of the queue if the row's references have changed since it was queued.

**Still open.** In two cases PostgreSQL checks a reference before the cascade that would repair it, and fails. Here the cascade applies. No fix was attempted.

- PostgreSQL checks even an unchanged reference of a row that its transaction has written before. The result depends on its physical row order.
- It interleaves a `WITH` query's deletes with the inserts that read them. Here the deletes come first, so their cascades also delete or clear the inserted
  rows that refer to them. With two keys the same difference can give a `23503` that PostgreSQL does not.

**Cost.** A queued check of a table with several foreign keys hashes all of the row's references.

**Tests.** `linked` in `referential-actions.sql` of `PostgresDifferentialTest`. `ReferentialActionOrderTest` has the open cases.
