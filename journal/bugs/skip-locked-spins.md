# `SKIP LOCKED` repeated without end after a failover

Found by an independent tester (a model).

**Symptom.** A failover dropped a block's lock on a seat, and another client bought it. The block's `SKIP LOCKED` then ran again
and again on the same snapshot.

**Cause.** The statement locks a changed row to learn which snapshot it needs. The origin believed that it held that lock, and did
not ask.

**Fix.** The origin forgets its locks when its session changes. It also always asks for a key that the sequencer has reported as
changed, which covers a lost table lock.

**Cost.** None.

**Test.** `LockingTest.lockThatAFailoverDroppedReportsTheLaterWrite`.
