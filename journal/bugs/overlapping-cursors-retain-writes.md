# Overlapping cursors kept all writes in memory

**Found by.** An independent tester (a model). [Hiding later writes from cursors](portal-sees-later-write.md) had caused it, and no release has it.

**How it showed.** A transaction wrote over 80 MiB in small statements, and opened each cursor before it closed the previous one. It got `54000`.

**Cause.** Each cursor holds a savepoint, and only the writes after the newest savepoint can be staged.

**Fix.** Once half of the write buffer or of the client budget is used, a write first makes the cursors that retain over 2 MiB read their rows into memory, as 0.3.0 did at
every write. That releases their savepoints, and the writes are staged. A cursor stops when half of the query memory is used, and streams the rest.

**Rejected.** Staging between two savepoints: it would renumber the later ones, and not help cursors that stay open.

**Cost.** A timeout of that write also ends the cursor. A cursor whose rows do not fit still counts as a savepoint.

**Test.** `MemoryLimitTest.commitsLargeTransactionBesideOverlappingCursors`, `StagingTest.bufferedCursorsKeepNoWritesInMemory`, and the expected failure `overlappingCursorsKeepNoWritesInMemory`
