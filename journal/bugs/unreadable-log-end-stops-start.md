# An unreadable sector at the log's end stops every start (open)

Found by an independent tester (a model), also in 0.3.0. One of three voters was killed, and a sector ten entries before the end of its log gave `EIO`. Each start exited with 1, and named no file.
The other voters continued, and the node served again once the error had ended.

**Cause.** `LogRecovery` reads everything after the sync mark, and an I/O error ends the start.

**Partial fix.** The message names the file and the offset.

**Rejected, and not built.** Cutting the log there, as for a wrong checksum. A read error can end, and on shared storage it hits several voters, so that could
[delete the only copy of commits](read-error-discarded-log.md).

Starting behind the recovery gate with the file kept is not enough either. The [segment index](../segment-index.md) has only committed entries, so it does not tell where the log ended.
A gated voter still answers polls with its log's end, so voters that all lack their ends would open at too low a floor. The node would have to answer no poll, across restarts, until it
has a leader's fence. That rule needs a proof in the gate's model first.

**Cost.** None.

**Test.** `SegmentedChangeLogTest.opensWithAnUnreadableEntryAfterItsSyncMark`, an expected failure that also checks the message.
