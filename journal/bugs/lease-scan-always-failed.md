# The background scan of advisory leases always failed

Found by an independent tester (a model). It was a regression of [the fix that stopped comparing clocks](advisory-lock-compared-clocks.md).

**How it showed.** 50 s after a holder's node was killed, `pg_try_advisory_xact_lock` still returned false. Each node granted the lock only 29 s after its own first request.

**Cause.** `LeaseMonitor` made an untracked scan on a snapshot that is not strict, which the origin refuses. The failure was logged at debug level, and the tests' in-memory transactions allowed the call.

**Fix.** The scan is tracked, and the in-memory transactions refuse such a scan as the origin does. No other caller failed that check.

**Cost.** None.

**Test.** `AdvisoryLockTest`: nine cases fail without the fix.
