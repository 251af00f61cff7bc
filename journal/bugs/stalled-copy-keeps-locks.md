# A client that stalled in `COPY FROM` kept its row locks

**Found by.** An independent tester (a model).

**How it showed.** A block updated a row, began `COPY` and sent nothing. Writers of that row waited although `turnstile.idle_lock_timeout` had passed.

**Cause.** `COPY` polls its socket every 100 ms to notice a cancellation, and each poll began a new idle period.

**Fix.** The session stays idle until a message arrives.

**Cost.** None.

**Test.** `QueryProtocolTest.clientThatStallsInCopyStaysInOneIdlePeriod`
