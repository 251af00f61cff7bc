# After a restart, a damaged log entry made the rest of its segment unreadable

Found by reading, and reproduced on real processes. One bit of an archived entry changed on the only node, which then committed more and restarted.
`log archive --once` exited with 5, although every unarchived entry was intact. The archive stays valid to its end, and the node's data is intact.

**Cause.** The index of `SegmentReader` is in memory only. After a restart, a read scanned from the segment's start and stopped at the damage.

**Fix.** The reader searches the following bytes for an entry of this cluster. It indexes that entry only if intact ones chain from it to a known cursor at its known offset: the next
indexed one, or the segment's end. The damage is still reported and repaired.

**Second fix.** The entries between two damaged ones chain to no known cursor. A read now returns them if they continue the requested cursor and reach the term of the next indexed,
committed entry, because one term has one history. They are not indexed: a misplaced one would make a repair write at a wrong offset. On real processes, the archive then received the commit between the two.

**Rejected.** Matching the hashes in the damaged entry's header and trailer: a stale block of a discarded suffix matches too. Trusting the damaged entry's length, or the first intact entry. A misplaced entry or one of another history would then be served, or make a peer's cursor look diverged.

**Cost.** Finding damage reads the rest of the segment, and each read between two damaged entries searches it again.

**Replaced.** If the second damaged entry ended the segment or bordered a change of term, no entry confirmed the ones before it. The [segment index](../segment-index.md) has replaced the second fix, and the first remains only in its rebuild.

**Tests.** `ArchiveTest.archivesTheEntriesAfterAnArchivedDamagedEntryAfterARestart`, `SegmentedChangeLogTest.readsAfterADamagedEntryAfterARestart`, the four `...BetweenTwoDamagedEntries...` tests and `trustsNoEntryAfterDamageUnlessItChainsToTheSegmentEnd`.
