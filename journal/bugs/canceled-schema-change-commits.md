# A canceled schema change committed half of its work

**Found by.** An independent tester (a model). The new cancellation checks in the planner had caused it, and no release has it.

**How it showed.** A timeout during `ALTER TYPE ... RENAME VALUE` left views and defaults with the old label, and the statement succeeded. After a
second rename, the view of open seats returned sold ones.

**Cause.** Three places tolerate stored text that does not bind, by catching every `SqlException`. The planner had begun to throw `57014`, and could
already throw `53200`.

**Fix.** They rethrow errors of the classes 53 and 57.

**Cost.** None.

**Test.** `CanceledSchemaChangeTest`, which cancels at each check in turn
