# After `recover`, a new slot accepted the LSN of a discarded commit

**Found by** a developer (a model), by reading [the fix for restores](restored-cluster-accepts-old-lsn.md).

**How it showed.** A consumer had received commits that `recover` discarded. Its slot was created again, but it did not repeat its copy. It got
`22023` until the log had passed its LSN, and then skipped the rows before that.

**Cause.** The new history reuses the positions, and an LSN was a function of the position alone.

**Fix.** The recovery's entry in the term history has an offset, which is added to each position. It exceeds the previous one by a random 2^36
to 2^37. No slot continues across a recovery, so a stream needs only one offset. Only the last option was built.

| Option | Result |
|---|---|
| Refuse an LSN that the slot has not sent | `pg_current_wal_lsn()` of a repeated copy is a valid start. |
| Skip positions, as a restore does | The log has no holes, so that takes a record for each. |
| Derive the offset from the recovery count | Changes the LSNs that consumers have stored since a recovery of 0.4.0. |
| A random offset | Sinks that order rows by LSN would ignore the new copy. |
| **A stored offset that grows** | Chosen |

**Limits.** A recovery before `finalize` has no offset, because a node of 0.4.0, also after a rollback, would give the same commits other LSNs. The gap covers discarded commits of 20 days at 40,000 txn/s. The offset wraps around
after 64 to 128 recoveries, so that LSNs stay positive.

**Test.** `LostSlotTest.newSlotRefusesTheLsnOfADiscardedCommitThatTheLogHasPassed`, `TermHistoryTest.eachRecoveryHasItsOwnLsnOffset`.
