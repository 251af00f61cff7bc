# `ALTER SEQUENCE` changed what `pg_tables` showed in its block

Found by an independent tester (a model), before any release had it. After `ALTER SEQUENCE`, a block saw a table that another
session had created since the block's first query of `pg_tables`.

**Cause.** The statement moves to a current snapshot to read the counter. Reads of the system catalogs are not validated, so the
move does not notice that they have changed.

**Fix.** The snapshot stays. If the counter has changed since, an internal transaction reads it and sets a watch key. The next
reservation then writes a marker key for that count. The block reads the absent marker, so its commit conflicts with exactly that reservation.
A starving transaction still moves, because it must protect a read of the counter itself.

**Rejected.** Validating the catalog reads would fail migrations beside any other schema change.

**Cost.** One more commit and one small key if the counter has changed, and one more read in each reservation.

**Test.** `SequenceTest.alterKeepsTheSnapshotOfTheSystemCatalogs` and `alterOnAnOlderSnapshotConflictsWithALaterReservation`.
