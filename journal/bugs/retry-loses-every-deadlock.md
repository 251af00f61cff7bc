# A retry could lose every deadlock

**Found by** an independent tester (a model), as a lead: one block took 25 s without a fault.

**Cause.** The youngest transaction of a cycle gets `40P01`, and each retry was a new transaction, so again the youngest.

**Fix.** A transaction that repeats a statement of the connection's last victim tells the sequencer the age of the first attempt. That costs it one
round trip.

**Not explained by it.** `RetentionTest` once refused one write of `list-append`, at a load average of 85. That run had only six `40P01`. Each attempt
of that mix also draws new statements, and one in four is a single statement, which the node retries itself. So the client did not fail many times
in a row. A few attempts were slow, or the write expired in the generator's backlog.

**Test.** `RetryLockTest.retryAfterADeadlockHasTheAgeOfItsFirstAttempt`.
