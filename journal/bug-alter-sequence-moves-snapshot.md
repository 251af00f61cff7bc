# `ALTER SEQUENCE` changed what `pg_tables` showed in its block

Found by an independent tester (a model), before any release had it. After `ALTER SEQUENCE`, a block saw a table that another
session had created since the block's first query of `pg_tables`.

**Cause.** The statement moves to a current snapshot to read the counter. Reads of the system catalogs are not validated, so the
move does not notice that they have changed.

**Fix.** Partial: the snapshot moves only if the counter has changed since it was taken. That case stays open. Validating the
catalog reads would fail migrations beside any other schema change, and a commit cannot validate a read from a later snapshot.

**Cost.** One more round trip if the counter has changed.

**Test.** `SequenceTest.alterKeepsTheSnapshotOfTheSystemCatalogs`, whose second case is an expected failure.
