# A retry with an advisory lock waited for its own read protection

Found by an independent tester (a model); the online changes by reading.

**Symptom.** Under contention, `BEGIN; SELECT set_config(...); SELECT pg_advisory_xact_lock(...); UPDATE ...; COMMIT` in one query string
hung, and so did all writers of a row that it had read. No timeout or signal ended it. Other such blocks got `40001` or `40P01` although no output was sent.

**Cause.**

1. A commit reads its lease's fence key. After three losses the retry inherited a protection of that read.
2. The retry released the lock at `set_config`, because it was stored but not yet in use. That also prevented further retries,
   and made the retry request the lock again while it held row locks.
3. The release deletes the fence in an internal transaction, which queued for the protection. Deadlock detection does not see that a session waits for one.
4. A retry got the 5-minute limit only with a lock or write of its own.

**Fix.**

- The deletion of a fence ignores read protections.
- Other internal transactions ignore them after 1 s, as reservations of sequence values and IDs already did: those of advisory locks,
  the removal of a failed online change, and the steps of an online change whose session has an advisory lock and no `lock_timeout`.
- A retry retains the earlier attempt's advisory locks. It releases those that it does not use when it waits for another one, or its query ends.
- A release prevents a retry only if the lock was held before the transaction. A retry requests any other lock again.
- A retry that may have inherited locks has the 5-minute limit from its start.

**Cost.** An online change under an advisory lock can fail a transaction that protects its reads. The reads of a retry count toward its 5 minutes.

**Later.** Deadlock detection [now sees an online change's wait](online-change-deadlock-undetected.md).

**Test.** `InternalTransactionWaitTest`, `AdvisoryLockRetryTest.conflictsAreRetried` and `LockingTest.retryThatOnlyInheritsLocksExpires`.
On three nodes the tester's load then ran 13,610 blocks, and 11,453 with two locks, without an error.
