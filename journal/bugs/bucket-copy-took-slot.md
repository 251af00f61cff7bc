# A bucket's copy on another server took the original's slot

**Found by** an independent tester (a model).

**How it showed.** The copy had the same bucket and prefix. Continuing it let the node purge log that the original had not read.

**Cause.** The location in `archive-id` omitted the server.

**Fix.** The server's name is stored as the machine ID, which was empty for a bucket and is compared only if both are known. Existing archives keep their ID, and 0.4.0 reads the file. A copy from before the first run of this release is not recognized, and a renamed server leaves a slot to drop.

**Test.** `ArchiveWriterTest.aCopyOnAnotherServerGetsItsOwnSlot`.
