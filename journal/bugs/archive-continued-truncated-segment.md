# `log archive` continued a truncated segment

Found by an independent tester (a model). It appended at the old offset, which left a hole of zeros, exited with 0, and let the nodes purge the only
intact copy.

**Cause.** A change log's recovery reads only beyond the sync mark, and accepts a short or missing file. A node repairs that from its peers; an
archive has none.

**Fix.** Before it reports any position, the archiver checks the size of each segment of its last part, and reads the last segment. On damage it exits
with 5 and changes nothing.

**Cost.** A start reads up to 256 MiB. Damage inside an earlier segment shows only when `restore` or `log dump` reads it.

**Test.** `LogArchiveTest.reopeningRefusesATruncatedSegmentAndChangesNothing` and `reopeningRefusesADamagedLastSegment`.
