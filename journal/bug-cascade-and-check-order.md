# Cascades and checks ran in another order than PostgreSQL's

An independent tester (a model) saw self-referencing cascades succeed where PostgreSQL gives `23503`. A comparison of about 19,000 random transactions on
tables with one or two such keys, against PostgreSQL 15 and 0.3.0, confirmed that and found the opposite case. None stored an orphan.

**How it showed.** With two `ON UPDATE CASCADE` keys `a` and `b`, `UPDATE t SET id = id + 10, b = 2` got `23503` where PostgreSQL succeeds.

**Cause.** When a cascade changes a row, PostgreSQL discards the row's queued checks and queues new ones. Here they kept their position.

**Fix.** A failing check moves to the end of the queue if the row's references have changed since it was queued.

**Second fix.** A `WITH` query deleted all of its rows before the first insert that read them, so its cascades also deleted or cleared inserted rows.
If a statement has removed or changed referenced keys up to that query, the query now changes each row when it is first read, and the rest after the main
statement, as PostgreSQL does. Other statements keep their order, in which an insert can reuse any deleted key.

**Still open.** PostgreSQL checks even an unchanged reference of a row that its transaction has written, in physical row order. After
`INSERT INTO node VALUES (3, 4), (4, NULL)`, `UPDATE node SET id = id + 10` gets `23503` there, but succeeds if the two rows were inserted in the other order.
Here both inserts leave the same state, and the cascade applies. Adding the check would fail the second case too, so a fix needs each row's write order.
The same check makes PostgreSQL refuse an update of a row that its transaction wrote before adding a `NOT VALID` key that the row violates.

**Cost.** As in PostgreSQL, an insert that reads such a `WITH` query gets `23505` for a key that the query deletes only later. A queued check of a table with several foreign keys hashes all of the row's references.

**Tests.** `linked` and `branch` in `referential-actions.sql` of `PostgresDifferentialTest`. `ReferentialActionOrderTest` has the open case.
