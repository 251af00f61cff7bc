# Scans over large rows exhausted the heap

Found by an independent tester (a model). With 48 rows of 1 MB, a node with `--memory 2GiB` exited under 200 concurrent
`count(*)`, or under 900 cursors on the key column.

**Cause.** `BufferedIterator` copied each value when it advanced, so a merge held one for each shard, and was charged for one. An
exhausted `RocksDbIterator` kept its last value. A scan that decodes only the key was not charged for the row that its iterator
holds.

**Fix.** `BufferedIterator` copies on request, an exhausted iterator drops its value, and `TableScan` charges the row.

**Cost.** Many paused cursors on large rows get `53200`.

**Tests.** `RocksDbEngineTest.copiesABufferedValueOnlyOnRequest`, `MemoryAccountingTest.chargesTheRowThatACursorOnKeysHolds`.
