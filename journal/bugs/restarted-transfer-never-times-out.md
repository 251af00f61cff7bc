# Clients waited without an error while a batch's transfer kept restarting

**Found by.** An independent tester (a model).

**How it showed.** With repeated link resets during one large batch, a replica stayed `SERVING`, and its client waited until its own timeout. A link below about 40 kB/s had the same effect.

**Cause.** Each subscription began the batch again, and [fragments count as progress](stalled-apply-gives-no-error.md) even if they repeat. On the slow link, one reply of 128 KiB took
longer than the silence after which a subscriber moves.

**Fix.** The partial batch outlasts its subscription, and the next one's first poll says where to resume, at any upstream node. So every fragment is progress. If the parts belong to different histories,
the size or the hash shows it, and the transfer starts again without blaming that node's log. Each interruption also quarters the reply size, down to 2 KiB. It grows again when
the link carries the larger size in 100 ms.

**Result.** A row of 3 MB, with real processes, one run each: at 150 kB/s with a reset after each megabyte the client committed after 20 s, and at 30 kB/s after 102 s.

**Cost.** Two more fields in `tail.poll`. After a move, the first replies are smaller.

**Not changed.** The leader's own appends to a follower still start a batch again after a reset. That follower's tail takes over once the other voters have committed the batch.

**Tests.** `RelayTailSimulationTest.resumesALargeBatchAfterEachConnectionReset` and `receivesALargeBatchOverALinkThatNeedsSecondsForAFullReply`.
