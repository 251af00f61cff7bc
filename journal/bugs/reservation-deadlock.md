# `ALTER SEQUENCE` stopped inserts on every node

Found by an independent tester (a model). Beside a repeated `ALTER SEQUENCE`, it and all inserts with a serial key hung, with
no `40P01`. Release 0.3.0 hung less often.

**Cause.** After three losses, a transaction protects its reads, and `ALTER SEQUENCE` reads the counter. A reservation is a
transaction of its own, and waited for that protection. The holder waited for the reservation, itself or through an insert's
protected read of the catalog. Deadlock detection does not see a wait for a reservation.

**Fix.** A reservation waits for locks for 1 s. It then runs again with the lock policy `IGNORE_READ_PROTECTIONS`, and so waits
only for other reservations. Rejected: ignoring protections from the start, which starves `ALTER SEQUENCE` on a busy sequence;
and ignoring all locks, which starves the reservations of an `ORDER` sequence.

**Cost.** Such a cycle delays `nextval` by 1 s. A block that stays open for longer than that after `ALTER SEQUENCE` can lose to
a reservation even after three losses. The commit request has a new lock policy.

**Test.** `SequenceTest.reservationStopsWaitingForAProtectedRead`, `LockingTest.commitCanIgnoreAProtectedReadButNotALock`.
