# A shard appended to a deleted MANIFEST

Found by an independent tester (a model). The `MANIFEST` of each shard of a running only voter was deleted, or replaced by an identical copy.
The node acknowledged 29 MB of commits and purged its log. After `kill -9`, no shard opened. With three voters, the fault has to reach every node.

**Cause.** RocksDB appends to the unlinked file, as [the log did](node-wrote-to-deleted-segment.md), and the durable position trusted those appends.

**Fix.** Each read of the durable position, each flush and each checkpoint compares the file key and size at the path with the open file's.
If they differ, `ManifestGuard` lowers the size limit for one flush, so that RocksDB writes a complete new `MANIFEST`.
While that fails, the error is transient and the durable position stays. The Java binding has no setter for the limit, so the guard uses reflection.

**Rejected.** Only holding the durable position: compaction still deletes the tables that the old file names, and the log's prefix is already purged.

**Cost.** One list of live files and one path lookup for each check, about once a second for each shard. Not measured.

**Limit.** A crash between the fault and the next check can still leave a shard that does not open. So can overwritten bytes. Only a peer or a backup repairs those.

**Test.** `ManifestGuardTest`.
