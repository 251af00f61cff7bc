# A renamed foreign key lost its `SET CONSTRAINTS` mode

Found by an independent tester (a model). After `SET CONSTRAINTS k DEFERRED` and `RENAME CONSTRAINT` in one block, the key was checked at once.

**Cause.** A transaction keeps the modes by name.

**Fix.** The rename moves the mode to the new name.

**Cost.** None, since the modes are [kept by table and name](constraint-mode-shared-by-name.md).

**Test.** The script `migrations.sql` of `PostgresDifferentialTest`.
