# A subscription hung if its source vanished while the stream started

**Found by** an independent tester (a model).

**How it showed.** Nothing was applied for 150 s, with a live heartbeat and no error.

**Cause.** The stream's connection had no read timeout, because the driver loses a partly read message at one. That also applied to the
commands before the stream.

**Fix.** The connection has a timeout of 30 s until the stream has started.

**Test.** `SubscriptionStreamTest.silentStartOfTheStreamTimesOut`.
