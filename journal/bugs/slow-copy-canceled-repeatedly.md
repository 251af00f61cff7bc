# A slow copy was canceled again and again

**Found by** an independent tester (a model).

**How it showed.** A replica copied at 128 KiB/s, because only a slow node had its log. The copy was deleted five times in 110 s, and the
lag grew.

**Cause.** A chunk took over 5 s, so the copy counted as stalled and the old tail started again. Its first batch counted as a recovery.

**Fix.** The old tail runs beside the copy, and cancels it only once it has reached what was committed half a second earlier. If the copy
waits for disk space, one batch still suffices, because the replay needs that space. A running tail is no longer restarted every 5 s.

**Cost.** After a stall, both the copy and the old tail use the node's link until one of them finishes.

**Tests.** `JoinLivenessTest.copyFinishes` with `SLOW_CHUNKS`.
