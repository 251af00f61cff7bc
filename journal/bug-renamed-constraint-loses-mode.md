# A renamed foreign key lost its `SET CONSTRAINTS` mode

Found by an independent tester (a model). After `SET CONSTRAINTS k DEFERRED` and `RENAME CONSTRAINT` in one block, the key was checked at once.

**Cause.** A transaction keeps the modes by name.

**Fix.** The rename copies the mode to the new name.

**Cost.** A constraint of another table that already has the new name gets the mode too. All are still checked by the commit.

**Test.** The script `migrations.sql` of `PostgresDifferentialTest`.
