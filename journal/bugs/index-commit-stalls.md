# Reverse scans stepped through a dropped relation

Found by a rerun of an independent tester's (a model's) script: `BEGIN; CREATE INDEX; COMMIT` and `DROP INDEX` in a loop, while a client of another node updates one row.

**How it showed.** On 2,000,000 rows, 4 of 25 commits took over 20 s instead of 2 s. The origin took that task for a hung disk and gave up its table lock, so the commit got `40001`.

**Cause.** Thread dumps showed `KeyGaps`, which seeks the last key of a prefix after two lookups of absent keys. RocksDB skips range-deleted keys below the layer that checks a reverse scan's lower bound.
Each such seek therefore stepped through all keys of a deleted stage with the next lower ID, which is random, for as long as they shared a memtable or file with their tombstone.
With 200,000 deleted keys, one seek took 160 ms in a memtable and 22 ms in a file. `max()` and `ORDER BY ... DESC` on a table that follows a dropped one use the same scan.

**Fix.** Each range deletion also deletes one key near the end of its range. That tombstone reaches the upper layer, which ends the scan there: the seek takes 0.06 ms.
`max_skippable_internal_keys` was not tried, because only the upper layer counts it. Ranges that an earlier release deleted stay slow until their compaction.

**Cost.** One more tombstone in each shard for each range deletion.

**Test.** `PrefixFilterTest.reverseScanDoesNotReadThePrecedingDeletedRelation`.
