# `FOR UPDATE` returned a row from before a large transaction

**Found by** an independent tester (a model).

**How it showed.** A waiter got the lock after the holder had sold the seat in a transaction of 12 MB, and read the seat as free. Its `COMMIT`
succeeded if it had written nothing.

**Cause.** A lock request asked only for the last write of the row's hash. A publication or a range deletion writes the relation's hash
instead, which every commit includes in its reads, but no lock request did.

**Fix.** Lock requests carry their relations' hashes, and [a reader's commit validates its locked rows](../lock-validation.md).

**Test.** `LockValidationTest.lockReturnsNoValueFromBeforeTheLastWrite`, with the staged writers.
