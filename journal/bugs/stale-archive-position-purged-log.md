# A node that missed an archiver's run purged unread log

Found by an independent tester (a model). A joiner was down during `log archive --once`. After its return, `node remove` accepted the removal of
the old node, the joiner purged its log, and the archive had a gap.

**Cause.** The joiner kept a position from before its log, took that for a gap, and pinned nothing. Nodes adopted only unknown archives from their
peers, never a later position. `node remove` counted any node whose log began early enough.

**Fix.** A node whose position of an archive precedes its log keeps its whole log, and adopts a peer's later position. Otherwise it keeps its own,
because an archive can move back. `node remove` counts only nodes that have a position of the archive.

**`log release`** had the same cause, found by reading: a node released its stale position, and a returning peer's later one registered the archive
again. It now releases the latest position that it has seen on a peer since its start. If no node that runs the release has seen that position, it
cannot be told from a resumed archive, so the log is kept and the release must be repeated. [Slots](../retention-slots.md)
have since fixed that case.

**Rejected.** Releasing every position through the log's end at the time of the release. An archiver that resumed afterwards, reached only one node and
stopped before that position would lose its unread log. A report has nothing that orders it against a release on another node.

**Cost.** After a real gap, nodes keep their log within the disk limit until `log release`. `node remove` can refuse for a second after a node's return.

**Test.** `ArchiveRegistryTest.keepsLogIfItsPositionOfTheArchivePrecedesTheLog`, `adoptsAndStoresALaterPositionIfItsOwnPrecedesTheLog`,
`aReturningPeerWithALaterPositionDoesNotUndoARelease`, and `RemovalGuardTest.aNodeThatHasTheLogButNoPositionOfTheArchiveDoesNotCount`.
