# Clients wait without an error while a batch's transfer keeps restarting

**Found by.** An independent tester (a model).

**How it showed.** With repeated link resets during one large batch, a replica stayed `SERVING`, and its client waited until its own timeout.

**Cause.** Since [a batch in transfer counts as progress](bug-stalled-apply-gives-no-error.md), fragments that arrive again count too. Release 0.3.0
gave no error either.

**Fix.** None yet. Counting only bytes beyond the batch's highest received offset would end the wait, and the tail should resume a partial batch.

**Cost.** None.

**Test.** None yet.
