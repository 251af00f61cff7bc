# `node remove` reused a verification from before the damage

**Found by** reading, and reproduced on real processes with a delayed read.

**How it showed.** One replica was removed, an unread log entry of the voter was overwritten, and the removal of the last replica succeeded. `log archive` then reported a permanent gap.

**Cause.** [A verification](removal-counted-unusable-log.md) that had taken 2 s was reused for an hour, whatever happened to the files.

**Fix.** A segment's read is reused only while its file has the same size and modification time, and the log's last damage report names another segment. The new read
starts the repair, which the removed node still answers.

**Limit.** Damage below the file system within that hour is not seen unless another read finds it. Without any reuse, a backlog whose read exceeds the request's timeout would block every removal.

**Cost.** One `stat` for each reused segment, and another read of a segment that has grown.

**Tests.** `UnreadLogVerifierTest`, `SegmentedChangeLogTest.segmentWithKnownDamageHasNoStatus`.
