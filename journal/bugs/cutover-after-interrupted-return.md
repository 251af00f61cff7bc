# `migrate cutover` reported success while both sides rejected writes

**Found by** an independent tester (a model).

**How it showed.** `cutover --back` is killed in its pause. The operator runs `cutover` to stay on Turnstile. It printed "Turnstile accepts
writes" and exited with 0, although all tables were read-only.

**Cause.** A closed fence without a forward subscription counted as a finished cutover.

**Fix.** If PostgreSQL follows and all its tables are read-only in Turnstile, the command exits with 1 and names `cutover --back`.

Since the [stored state](../cutover-state-machine.md), it undoes the interrupted return instead, so that its report is true.

**Test.** `CutoverFaultTest.abandonedReturnKeepsAnOperatorsReadOnlyTable`.
