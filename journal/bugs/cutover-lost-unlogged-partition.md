# A cutover lost the rows of an unlogged partition

**Found by** an independent tester (a model), who reviewed the [state machine](../cutover-state-machine.md).

**How it showed.** Rows that reached a new `UNLOGGED` partition after the comparison were missing, with exit code 0.

**Cause.** Its root is published, but the partition writes no log.

**Fix.** The check before the cutover and in its pause refuses every unlogged table.

**Test.** `CutoverSchemaChangeTest.refusesAnUnloggedPartition`.
