# One reset connection left both sides of a cutover writable

**Found by** an independent tester (a model).

**How it showed.** The connection was reset during the deciding transaction, which committed between the abandonment's read and its commit. The command printed
"abandoned", and both sides sold the same seat.

**Cause.** The abandonment inferred the phase from `pg_read_only_tables`. A catalog read is not validated, so it did not conflict with the decision.

**Fix.** Both are now a compare-and-set on the [stored state](../cutover-state-machine.md).

**Test.** `CutoverFaultTest.lateQueryThatOpensTurnstileHasNoEffect` and `faultAtAnyQueryLeavesAtMostOneWriter`.
