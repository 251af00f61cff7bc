# `SKIP LOCKED` omitted free rows after a large transaction

**Found by** an independent tester (a model), in a review of [a speed-up](../skip-locked-latency.md). It was never released.

**How it showed.** One connection inserted 300,000 jobs in a staged statement, and then locked 60 of them repeatedly. 54 of 1,909 results lacked a row.

**Cause.** The sequencer reported a row as locked while any write to it was uncommitted. After a publication, internal commits without locks
move each staged row to its table key. The result was not validated for the rows that were being moved.

**Fix.** Only a lock that the writer held at its commit counts beyond the append. Any other write makes the row changed, so it is validated.

**Test.** `LockingTest.internalWriteDoesNotLockACandidate`.
