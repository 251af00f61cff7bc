# After a restart, a damaged log entry makes the rest of its segment unreadable (open)

Found by reading, and reproduced on real processes. One bit of an archived entry changed on the only node, which then committed more and restarted.
`log archive --once` exited with 5, although every unarchived entry was intact. The archive stays valid to its end, and the node's data is intact.

**Cause.** The index of `SegmentReader` is in memory only. After a restart, a read scans from the segment's start and stops at the damage.

**No fix was attempted.** The reader must locate the next intact entry after the damage, or the archiver needs a new message to supply its copy.

**Test.** `ArchiveTest.archivesTheEntriesAfterAnArchivedDamagedEntryAfterARestart` is expected to fail.
