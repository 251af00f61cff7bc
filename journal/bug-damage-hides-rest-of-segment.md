# After a restart, a damaged log entry made the rest of its segment unreadable

Found by reading, and reproduced on real processes. One bit of an archived entry changed on the only node, which then committed more and restarted.
`log archive --once` exited with 5, although every unarchived entry was intact. The archive stays valid to its end, and the node's data is intact.

**Cause.** The index of `SegmentReader` is in memory only. After a restart, a read scanned from the segment's start and stopped at the damage.

**Fix.** The reader searches the following bytes for an entry of this cluster. It indexes that entry only if intact ones chain from it to a known cursor at its known offset: the next
indexed one, or the segment's end. The damage is still reported and repaired.

**Rejected.** Trusting the damaged entry's length, or the first intact entry. A misplaced entry or one of another history would then be served, or make a peer's cursor look diverged.

**Cost.** Finding damage reads the rest of the segment. After a restart, the entries between two damaged ones of a segment count as damaged until the first is repaired.

**Tests.** `ArchiveTest.archivesTheEntriesAfterAnArchivedDamagedEntryAfterARestart`, `SegmentedChangeLogTest.readsAfterADamagedEntryAfterARestart` and `trustsNoEntryAfterDamageUnlessItChainsToTheSegmentEnd`.
