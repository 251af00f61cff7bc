# Retries of large transactions aborted each other

Found by reading, after [a variant of `SerializabilityTest`](../serializability-test-floor.md) made no progress for a minute.

**How it showed.** Five clients of three real nodes repeated a statement that updates one counter and upserts 8.6 MB. With three failovers, one statement took 36 s, and in one interval of 10 s only one committed.

**Causes.**

1. A retry inherits its table locks, and never requested them again. After a failover, several transactions therefore acted as the holder of one lock, and none made the others wait.
2. The retry's new write set was not told of the inherited locks. Its stages lost against a load whose commit was waiting for those locks, on every attempt.
3. A stage of a transaction that has ended stays open until its node deletes it, which can follow the move of a large published stage. The next attempt overlapped it and got `40001`.

**Fix.** Each attempt requests its table locks. A flush discards an overlapping stage of its own node that no transaction uses.

**Result.** In the same run, the slowest statement took 4.2 s. A load that follows its own rollback during the move of 600 MB commits instead of getting `40001`. One run each.

**Cost.** Two round trips for each retry under table locks.

**On another node,** an ended transaction's stage counts as concurrent until it is deleted. That waited for the move of an earlier load, so an independent tester (a model) got `40001` 40 times in 7.7 s.
The next maintenance step now deletes released stages first (`StarvationTest.loadOnAnotherNodeAwaitsNoMoveAfterARollback`).

**Tests.** `StarvationTest.retryLocksItsTablesAgainAfterAFailover`, `retryUnderATableLockWinsAgainstALoadThatWaitsForIt` and `loadWinsAgainstItsRolledBackAttempt`.
