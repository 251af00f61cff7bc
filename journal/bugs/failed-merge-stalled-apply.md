# One failed merge of small files stalled the apply

Found by an independent tester (a model), who made the creation of the merge's output file fail once with `EMFILE`. The node stayed up, and applied nothing until it was restarted.

**Cause.** `CompactFiles` makes the database read-only after an error, but does not count it in `rocksdb.background-errors`. The engine asked for the sticky error only if that counter was positive,
and took each failed write for a passing lack of resources.

**Fix.** Maintenance sends its empty write every second, whatever the counter says, so every cause of a read-only database is classified alike. The write is marked `no_slowdown`, because a write stall would otherwise block the thread that flushes all shards.
Passing on the merger's own exception was rejected: it cannot tell a sticky error from an input that a compaction has taken, and it would cover only this caller.

**Test.** `CompactionTest.reportsAFailedMergeOfSmallFiles`.
