# One failed request abandoned all of a session's advisory locks

Found by an independent tester (a model). A request's outcome was unknown in a voter outage. The session then got `08006`, and nobody could take its
other lock for up to 30 s.

**Cause.** After any failure the stored locks were unknown, so the session stopped renewing its lease.

**Fix.** The lease remembers the uncertain lock, and its next renewal releases it. Every request and renewal reads and writes the lease's key, so a
late commit of the failed request, or a renewal that races with a new request for that lock, conflicts. A lease without other locks ends, and is
deleted in the background.

**Cost.** A lock that the session was not granted can stay taken for 5 s after the outage.

**Test.** `AdvisoryLockTest.failedRequestKeepsTheOtherLocks` and `failedReleaseKeepsTheOtherLocksAndIsRepeated`.
