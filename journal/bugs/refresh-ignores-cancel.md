# A commit that waited for the apply ignored timeouts and cancel requests

Found by an independent tester (a model).

**Symptom.** On a replica whose log hung, `UPDATE` and `DELETE` got their `57014` only once the disk had recovered.

**Cause.** A refresh looked for a cancellation only between slices of its comparison, not while it waited for a read index or a
snapshot. It also cleared a cancellation that had arrived before it started.

**Fix.** `SnapshotRefresher.cancelRefresh` fails the current wait, and a snapshot that arrives later is closed. The flag is
cleared only when the user's next call starts. A refresh runs only while no submission can be logged, so the error is true.

**Cost.** None.

**Test.** `InterruptionTest.cancellationEndsACommitThatWaitsForTheApply`.
