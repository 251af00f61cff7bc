# `ALTER SEQUENCE` missed its own transaction's values

Found by an independent tester (a model). After `nextval` and `ALTER SEQUENCE` in one block, `nextval` repeated values, and
the commit got `40001` with no concurrent transaction. `last_value` was stale, and gave `XX000` in an autocommit write.

**Cause.** A node reserves numbers in a transaction of its own, which commits after the caller's snapshot. Both statements
read the counter at that snapshot.

**Fix.** `ALTER SEQUENCE` waits for its node's pending reservation, moves to a current snapshot if necessary, and reads the counter there.
That read stays tracked, so that a later reservation conflicts. `last_value` reads the counter in a separate transaction.

**Cost.** One more round trip for each of them.

**Test.** `SequenceTest.alterContinuesAfterTheValuesOfItsOwnTransaction`.
