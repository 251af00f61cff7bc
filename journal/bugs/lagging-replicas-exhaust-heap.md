# Twenty lagging replicas ended a voter with `OutOfMemoryError`

**Found by** an independent tester (a model).

**How it showed.** Twenty replicas resumed together on slow links, and had to fetch rows of 9 MB. Their voter, with `--memory 512MiB`,
exited within 2 s.

**Cause.** `TailServer` read a batch for each subscriber, and kept all of it until its last fragment was sent.

**Fix.** `SendQueue` holds at most 1 MiB for a subscriber. A larger batch is read and verified once, and dropped; the rest follows in parts
of 256 KiB from `ChangeLog.readBatchPart`. The subscriber checks the hash of the whole, as before. Only the two reader threads ever hold a
large batch. No message has changed.

**Rejected, by reasoning.** A budget that subscribers wait for lets stalled ones block a voter's catch-up. A shared cache reads a whole
batch again for each fragment once the subscribers are at different batches. The chosen design reads a large batch twice, the second time
from the page cache.

**Tests.** `TailServerTest.retainsNoLargeBatchForItsSubscribers` shows the bug; `sendsEachLargeBatchAfterOneWholeRead` guards the cost.
