# A cycle of an advisory lock and a row lock was not detected

Found by an independent tester (a model). Both sessions waited for 300 s.

**Cause.** The sequencer knows only the waits for row locks, and the stored leases only those for advisory locks.

**Fix.** Every such cycle has a session that holds a row lock and awaits an advisory lock. Each second, such a session collects the waits of all
nodes, as `pg_blocking_pids` does. The reports are not simultaneous, so it fails with `40P01` only if it finds the same cycle of the same statements
twice. Of several such sessions in a cycle, only the one with the highest process ID does.

**Cost.** One call to each node every second from each such waiter. Waiters without writes or row locks make none.

**Test.** `SessionActivityTest.cycleOfAnAdvisoryAndARowLockFailsTheAdvisoryWaiter`.
