# The abandonment of `cutover --back` opened tables that had to stay read-only

**Found by** an independent tester (a model).

**How it showed.** A paused node ran an old abandonment after a later return had succeeded, and both sides accepted writes. Without any fault, an abandonment
also opened a table that an operator had made `READ ONLY`.

**Cause.** The statement had no precondition, and opened every read-only table.

**Fix.** It is a compare-and-set on the [stored state](../cutover-state-machine.md), which also lists the tables that the pause has closed.

**Test.** `CutoverFaultTest.lateQueryThatOpensTurnstileHasNoEffect` and `abandonedReturnKeepsAnOperatorsReadOnlyTable`.
