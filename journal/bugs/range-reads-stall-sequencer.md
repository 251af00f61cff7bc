# One commit with many range reads stopped the sequencer

Found by an independent tester (a model).

**Symptom.** A report that read 60,000 short ranges of one partition, beside 100,000 inserts into it, blocked the sequencer's
event loop for minutes. Its resubmission then blocked the successor, and no node committed.

**Cause.** `ConflictWindow.findConflicts` walked the partition's chain of writes once for each range. `ReadProtections` likewise
compared each write with each protector.

**Fix.** The ranges of one chain are merged, the chain is walked once, and each write is found by binary search. A write is
visited at most three times in a check, and the result is as exact as before. A protector costs one lookup for each of its reads
or for each write, whichever are fewer. Stopping at a budget would have missed conflicts.

**Cost.** One sort of the ranges whose chain has a write after the snapshot.

**Test.** `ConflictWindowTest.reportsEachWriteOnceForManyRangesOfOnePartition` and `missesNoWriteInAnyOfSeveralRanges`, which
includes truncated keys.
