# Clients of a node whose apply had stalled waited without an error

Found by an independent tester (a model).

**Symptom.** A node was cut off, or its disk was full. A statement that needed a newer snapshot got no answer for as long as that
lasted.

**Cause.** The wait for the apply had no timeout.

**Fix.** Once transactions have waited for 30 s without any progress of the apply, they fail with `57P03`. They wait only while no
submission can be logged, so the error is true. A node that lags but advances refuses nothing, and a pause of the process counts
as at most one second.

**Cost.** A transaction that would have outlasted such a stall must be repeated.

**Test.** `LockingTest.transactionFailsOnceTheApplyThatItWaitsForHasStalled`.
