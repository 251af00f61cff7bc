# `node remove` counted on a damaged or discarded log

**Found by** reading. The damaged log was reproduced on real processes, the discarded one only in a test.

**How it showed.** With the archiver stopped, one unread entry was damaged on the voter. The removal of the only replica succeeded, and the archive had a permanent gap.

**Cause.** `RemovalGuard` compared only the bounds of the logs. It also counted a log from before a `recover`, whose positions hold other batches.

**Fix.** One remaining node must be in the removed node's history or a later one, and read the unread segments from its disk. That read starts the repair of any damage
while the removed node still answers, and the guard retries for 5 s.

**Cost.** A removal reads the unread log on each node that has it. After 6 s it is refused; the read continues, and a repetition within an hour reuses it.
Unread damage that no node can repair blocks the removal until `log release` runs.
There is a new peer method, `backup.verifyLogRange`, and the three others carry the recovery count.

**Tests.** `RemovalGuardTest.aNodeWithADamagedEntryCountsOnlyAfterItsRepair` and `aNodeWithADiscardedHistoryDoesNotCount`.
