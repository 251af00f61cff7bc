# Millions of row locks exhausted the sequencer's heap

Found by an independent tester (a model).

**Symptom.** A block ran `SELECT ... FOR UPDATE` over a few million rows, and the sequencer ended with `OutOfMemoryError`.

**Cause.** Locks were in no budget, at the origin or at the sequencer.

**Fix.** The origin charges them to the transaction's memory. The sequencer keeps as many as fit into an eighth of its heap, and
at most 2,000,000, which also bounds the time of a release. Beyond that it refuses requests with `54000`, except those of
transactions with at most 1,024 locks.

**Cost.** A new limit. The peer messages changed.

**Test.** `LockingTest.sequencerRefusesManyLocksBeyondItsLimitButNotAFew` and `locksCountTowardTheMemoryOfTheirOrigin`.
