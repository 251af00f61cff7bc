# The creation of a slot waited for its own transaction, and ignored lock_timeout

**Found by** an independent tester (a model).

**How it showed.** A transaction that had loaded 12 MB into a published table called `pg_create_logical_replication_slot`, and waited for 5
minutes. Another session's creation waited beyond its `lock_timeout`.

**Cause.** A new slot waits for every transaction that has staged row changes, and checked only for cancellation.

**Fix.** The function refuses such a transaction with `25001`, as PostgreSQL does, and the wait ends at `lock_timeout` with `55P03`.

**Not covered.** `pg_blocking_pids` does not name the large transaction.

**Tests.** `PublisherTest.waitOfNewSlotEndsAtLockTimeoutAndNeverIsForItsOwnTransaction`.
