# A lock holder whose reads hung blocked other nodes for five minutes

Found by an independent tester (a model).

**Symptom.** A replica's table files hung while one of its clients held a row lock. Writers of that row on healthy nodes waited
for the holder's five-minute limit.

**Cause.** The origin watched its apply and its workers for stalls, but a statement reads on its connection's thread.

**Fix.** Every 100 ms the origin looks at the read that each transaction is in. A check that finds the same read as the last one
counts as stalled, and any other offsets one. At 5 s the transaction's locks pass to a waiter. That also covers many reads of a
second each.

**Cost.** Two unordered stores for each read.

**Test.** `LockingTest.holderWhoseReadsStallLosesItsLockToAWaiter`.
