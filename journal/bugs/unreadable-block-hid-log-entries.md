# One unreadable block hid the intact log entries after it

**Found by** an independent tester (a model).

**How it showed.** An only voter was killed. Reads of one 4 KiB block of its log, about 20 KB before the shards' durable position, then failed with `EIO`. No shard needed that block,
but the node stayed in `CATCHING_UP`. With the same block zeroed, it served.

**Cause.** After an I/O error, the [search for the next intact entry](damage-hides-rest-of-segment.md) skipped 128 KiB, and so passed the entry that the shards needed.
The search between two damaged entries ended at its first I/O error.

**Fix.** Both use `SegmentFile.Scanner.findEntry`, which now rereads a failed window in sectors of 512 bytes, and finds the end of an unreadable range by exponential search.
An unreadable entry ends a chain as a corrupt one does. The conditions for trusting an entry are unchanged. [Another fix](read-error-discarded-log.md) retries a failed read-ahead.

**Rejected.** Trying every sector: a failed read can take seconds, and a segment has 131,072 sectors.

**Cost.** A search makes about ten failed reads for one block, and about twenty for a whole segment. Between two unreadable ranges, it can pass a readable one that is shorter than
the first. Those entries count as damaged until the first range is repaired.

**Replaced** by the [segment index](../segment-index.md), which needs no search.

**Test.** `SegmentReaderTest`.
