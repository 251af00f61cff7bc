# A checkpoint lacked the last writes

**Symptom.** In one run, `ColumnFamilyTest` opened a checkpoint that lacked the last two writes, although `createCheckpoint` had returned their state. No release had this: it came with [column families](../column-families.md).
The files were a consistent older prefix, so a joiner would have refused the copy for its cursor.

**Cause.** With `atomic_flush`, a waiting flush can return while its memtables are still being written, if an earlier flush was in progress. In the versions of RocksDB's source that I could read, the wait pairs a
list of families with memtable IDs that it takes from a map, so a family can get another's lower ID. I did not read the source of 11.8.1. A test that starts a flush of two families, writes to one and takes a checkpoint failed at its first checkpoint.

**Fix.** `ShardDatabase.flushMemtables` repeats the flush while immutable memtables remain, at most once for each. Checkpoints and range compactions call it first. The log's pin was never at risk, because it follows the state that is read from the files.
