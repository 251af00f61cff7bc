# A lost explicit lock fails the commit

## Problem

Locks were only an optimization: the conflict check kept the history serializable, and the sequencer dropped locks freely. But clients use
`FOR UPDATE` as a mutex around something that the conflict check cannot see. With the holder's node paused, a waiter got the lock after 0.35 to 0.43 s,
and if neither wrote the row, both committed (3 of 3 runs). Only the loss to `turnstile.idle_lock_timeout` was reported.

## Options

1. **Fail only if the locked row is unwritten.** A write looks like its own protection, but it is none: the holder writes the row, the second holder only
   locks it and commits first, and both pass validation. Rejected.
2. **A flag on the commit, and a "has lost" bit at the sequencer.** After a failover the next lock request creates a fresh state without the bit, so every
   request would need the flag. The bit would also need a reset for `ROLLBACK TO` and for retries. Rejected.
3. **The origin tracks losses.** It sees deadlocks and ended sessions. It cannot see whether a waiter used a yield, and a stalled node yields from
   another thread while its commit is on its way. Rejected.
4. **Replicate the locks.** No `40001` at a failover, but an fsync for each lock, and a paused holder must still lose its lock. Rejected.
5. **A lock epoch (chosen).** Each grant carries `(term, session epoch, loss count)`. Every loss takes all of a transaction's locks, so one value covers
   them: the epoch of its oldest explicit lock. The commit carries it, and the sequencer compares it in the step that appends.

A writer sends a few more bytes and no further request. A reader already spent one round trip on confirming its release; `ConfirmLocks` now releases,
and its reply waits for a confirmation of the term, because a deposed sequencer still has the old lock table.

## Details that were not obvious

- The epoch is read before a request waits, and a request in parts keeps that of the first. A yield during the wait loses the earlier keys.
- `FOR UPDATE` on a row that an `UPDATE` has locked sends no request, and must take the epoch of that earlier grant.
- A rollback to a savepoint before the first explicit lock ends the requirement. Otherwise a deadlock inside a savepoint could never be retried.
- No result leaves the node before the snapshot is strict, so such a commit carries no epoch, and autocommit writes are not retried more often.
- A reader cannot send an ordinary commit without reads: a snapshot older than the conflict window makes that stale.
- Advisory locks survive a failover, and their fence already covered writers. A reader's `COMMIT` checked nothing; it now reads the fence.
- `FOR SHARE` and `LOCK ... IN ACCESS SHARE MODE` take no lock, so they can lose none.

The cost is a `40001` for each block that holds an explicit lock during a change of the sequencer.
The simulator's `mutex` program locks a key that nobody writes; `COMMIT_AFTER_LOCK_LOSS` shows that its check can fail.
