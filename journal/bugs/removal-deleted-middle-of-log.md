# A removal deleted the middle of an archive's unread log

Found by an independent tester (a model). The archiver was stopped, and the voter was replaced twice, while the replica with the log's beginning was down.
`node remove` accepted the only node with the following range, and the archive had a permanent gap.

**Cause.** A node did not report an archive whose position precedes its log, so its removal was not checked.

**Fix.** It reports that archive too, and a remaining node must have the removed node's part of the unread log.

**Cost.** After a real gap, the node with the oldest log can be removed only after `log release`.

**Tests.** `RemovalGuardTest.keepsTheLastNodeWithTheMiddleOfTheUnreadLog` and `ArchiveRegistryTest.reportsAnArchiveBeforeItsLogToTheRemovalGuard`.
