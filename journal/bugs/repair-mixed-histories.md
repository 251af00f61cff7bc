# A log repair wrote batches of another history

Found by reading, and reproduced on real processes. After `recover`, two members can continue one cursor with different batches.
A repair of an entry shortly before that point overwrote the following intact entries with the other member's.

**Cause.** `SegmentReader.repair` checked only that the batches continue the cursor before the damage, and wrote all of them.

**Fix.** A repair writes a batch only if the hash chain proves that it belongs to this log. The chain must lead to an intact stored entry, to the segment's end, or to a later cursor
of this log that the peer has too. The new method `log.readForRepair` asks the peer for two such cursors: the next indexed one, and the committed end of the segment.
After unconfirmed batches, the repair asks the next member.

**Rejected.** Comparing terms with the position of the recovery: a kept suffix has older terms after that position. Comparing recovery counts: clones have the same one, and
a peer of another history can still repair an entry before the fork.

**Failed attempts.** The first fix wrote the batches unless an intact entry contradicted them. Nothing did if the first differing entry had lost its length or its successor.
An independent tester (a model) also showed that a misplaced entry of the same history counted as a contradiction, and prevented the repair. The second fix accepted one that continued any
of the peer's batches, but still waited without end beside an entry from beyond the peer's reply of 4 MiB.

**Cost.** A new peer method. A repair first reads the range that it replaces. A peer whose log ends inside the damaged range repairs nothing until it has caught up.

**Tests.** In `SegmentedChangeLogTest`: the three `...WritesNoBatchOfAnotherHistory` tests, the two `repairsAnEntryThatAMisplacedEntry...` tests,
`repairsATruncatedSegmentOnlyFromAPeerWithALaterCursorOfItsHistory` and `repairIgnoresASharedCursorThatTheLogLacks`.
