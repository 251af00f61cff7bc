# A cutover lost changes between its comparison and its pause

**Found by** an independent tester (a model).

**How it showed.** It exited with 0 after a partition's `TRUNCATE` or `ATTACH`, an `ALTER COLUMN ... USING`, an update of a briefly unpublished table, or a
publication that was dropped and created again on PostgreSQL 18. In the last case Turnstile had 1 of 101 rows.

**Cause.** No stream carries these changes, and the pause checked only the names of the tables and columns.

**Fix.** The pause compares each table's fingerprint with that of the snapshot, and compares a changed table again. See [the proof of equality](../cutover-equality.md).

**Test.** `CutoverSchemaChangeTest.findsEachChangeAfterTheComparison`, `findsAReplacedPublication` and `changeAtAnyQueryIsCarriedOrStopsTheCutover`.
