# A damaged log entry stalled the archive without an alert

Found by an independent tester (a model). On a single node, `log archive --once` never returned, and the counter of damaged files stayed 0.

**Cause.** The archiver selected the refusing node again at once, without a limit. The metric counted only the store's damage.

**Fix.** The metric counts unreadable log entries too. The archiver asks the members in turn. If all refuse, it warns, and `--once` exits with 5 after
10 s. A running archiver keeps trying, since a stopped peer or a recovered disk may still supply the entry. A new archive would stop at the same
entry, so `--start-at-end` begins one after it. The node does not discard the damaged log, which may be the only copy of the rest.

**Cost.** A log entry that a peer repairs now raises `TurnstileDamagedFile` too.

**Test.** `ArchiveTest.damagedLogEntryWithoutAnotherCopyIsReportedAndCanBeSkipped`.
