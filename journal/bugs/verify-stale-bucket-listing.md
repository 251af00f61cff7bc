# `verify --archive` used an old listing of a bucket, and omitted the nodes that differed

**Found by** an independent tester (a model).

**How it showed.** If the nodes had purged the archive's end during the scan, the repair failed with "no node's log continues the archive",
although the archiver had continued. A repair that succeeded, also from a directory, exited with 5 and printed only "2 of 2 nodes match".

**Cause.** An open bucket keeps its listing, and the command opened it before a scan that can take hours. The report of the second pass, which
covers only the disputed keys, replaced the first.

**Fix.** The command opens the archive again after the scan, and prints the first report to standard error.

**Test.** `S3Test.verifyRepairsFromTheLogThatWasArchivedAfterItsStart`.
