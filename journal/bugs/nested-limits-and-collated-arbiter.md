# Three small differences beside their fixes

**Found by.** An independent tester (a model).

**How it showed.** `LIMIT 1` around `LIMIT 100` around `FOR UPDATE SKIP LOCKED` locked 100 rows. `ON CONFLICT (lower(email))` accepted a new index
with `COLLATE "C"`. A bound query with `lastval()` saw a later write.

**Cause.** `LockBound.of` stops at an inner bound. A converted index cannot be told from a new one with that collation. A query that reads sequence
values begins at its Execute.

**Fix.** [The first](locks-of-unfetched-rows.md) and [the third](portal-sees-later-write.md) are fixed. So is [the second](upsert-after-upgrade.md).

**Cost.** None.

**Test.** `RowLockingTest.leavesUnfetchedRowsUnlocked`, `KnownProtocolIssuesTest.boundQueryWithLastvalSeesNoLaterWrite`, and
`PostgresDifferentialTest.writtenCollationOfAnIndexOrCheckKeepsItsMeaning`.
