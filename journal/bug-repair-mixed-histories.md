# A log repair wrote batches of another history

Found by reading, and shown by a unit test only. After `recover`, two members can continue one cursor with different batches.
A repair of an entry shortly before that point overwrote the following intact entries with the other member's.

**Cause.** `SegmentReader.repair` checked only that the batches continue the cursor before the damage, and wrote all of them.

**Fix.** It compares each batch with the stored entry, or with that entry's successor, and with the segment's end cursor.
After a contradiction, it writes only the batches that an intact entry confirms, and the repair is tried again after 1 s.

**Rejected.** Comparing terms with the position of the recovery: a kept suffix has older terms after that position.

**Open.** If the first differing entry has lost its length or its successor, nothing contradicts the batches before the segment's end. The peer would have to name its history, which needs a protocol change.

**Failed attempt.** An independent tester (a model) showed that a misplaced entry of the same history counted as a contradiction, and prevented the repair.
One that continues any of the peer's batches is now accepted (`repairsAnEntryThatAMisplacedEntryOfTheSameHistoryFollows`).

**Cost.** A repair first reads the range that it replaces. It still waits if an entry from over 4 MiB away in the segment has landed exactly after the damaged one.

**Tests.** `SegmentedChangeLogTest.repairWritesNoBatchOfAnotherHistory` and `repairOfADamagedLengthWritesNoBatchOfAnotherHistory`.
