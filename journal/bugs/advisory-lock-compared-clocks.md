# A wrong clock gave an advisory lock two holders

Found by an independent tester (a model). A node whose clock was 60 s ahead took the lock of a healthy holder, which was still told that it held it.
The lock of a dead node whose clock was an hour ahead stayed taken.

**Cause.** A lease stored its expiry by the holder's wall clock, and the taker compared that with its own.

**Fix.** Each renewal stores a random number. A node revokes a lease only after it has seen one number for 29 s on its monotonic clock, which is later
than the holder's own expiry. Each node scans the leases every second: otherwise a job that tries the lock once would never get a dead holder's. An
expiry of 0.3.0 is read as such a number, so the format is unchanged.

**Cost.** One local scan each second. After its own restart, a node takes a dead holder's lock after 30 s instead of 15 s.

**Test.** `AdvisoryLockTest.leaseLastsItsDurationWhateverTheClocksDifferBy` and `storedExpiryOfAnEarlierReleaseIsIgnored`. The tests that revoked a
lease by setting a clock ahead now let the time pass after a scan.
