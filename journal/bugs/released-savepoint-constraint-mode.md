# `ROLLBACK TO` undid the `SET CONSTRAINTS` of a released savepoint

**Found by.** A lead of an independent tester (a model).

**How it showed.** After `SAVEPOINT a; SAVEPOINT b; SET CONSTRAINTS ALL DEFERRED; RELEASE b; ROLLBACK TO a`, an insert got `23503`, which PostgreSQL 15 defers.
Of 500 random sequences of savepoints, modes and renames, 132 differed on real nodes.

**Cause.** Each savepoint saved the modes at its creation. PostgreSQL behaves as if only the innermost one saves them, at its first `SET CONSTRAINTS`, and `RELEASE` discards them.

**Fix.** `DeferredConstraints.Savepoint` does the same. Modes are stored by name, so a rollback that keeps a mode also undoes the later renames in it. None of the 500 differs.

**Cost.** 256 bytes of query memory for each rename or new foreign key inside a savepoint.

**Test.** The end of the differential script `foreign-keys.sql`.
