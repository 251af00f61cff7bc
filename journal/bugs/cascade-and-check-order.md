# Cascades and checks ran in another order than PostgreSQL's

An independent tester (a model) saw self-referencing cascades succeed where PostgreSQL gives `23503`. A comparison of about 19,000 random transactions on
tables with one or two such keys, against PostgreSQL 15 and 0.3.0, confirmed that and found the opposite case. None stored an orphan.

**How it showed.** With two `ON UPDATE CASCADE` keys `a` and `b`, `UPDATE t SET id = id + 10, b = 2` got `23503` where PostgreSQL succeeds.

**Cause.** When a cascade changes a row, PostgreSQL discards the row's queued checks and queues new ones. Here they kept their position.

**Fix.** A failing check moves to the end of the queue if the row's references have changed since it was queued.

**Still open.** PostgreSQL checks even an unchanged reference of a row that its transaction has written, in physical row order. After
`INSERT INTO node VALUES (3, 4), (4, NULL)`, `UPDATE node SET id = id + 10` gets `23503` there, but succeeds if the two rows were inserted in the other order.
Here both inserts leave the same state, and the cascade applies. Adding the check would fail the second case too, so a fix needs each row's write order.
The same check makes PostgreSQL refuse an update of a row that its transaction wrote before adding a `NOT VALID` key that the row violates.

PostgreSQL also interleaves a `WITH` query's deletes with the inserts that read them. Here the deletes come first, so their cascades also delete or clear the inserted
rows that refer to them. With two keys the same difference can give a `23503` that PostgreSQL does not.

**Failed attempt.** Deleting each row when it is first read fixed that case, and was undone. An independent tester (a model) showed that it lost rows in a more common one:
`DISTINCT` and set operations stream here, so `INSERT ... ON CONFLICT DO NOTHING` skipped keys that were deleted afterwards. PostgreSQL's order depends on its plan, and its manual leaves it unspecified.

**Cost.** A queued check of a table with several foreign keys hashes all of the row's references.

**Tests.** `linked` in `referential-actions.sql` of `PostgresDifferentialTest`. `ReferentialActionOrderTest` has the open cases.
