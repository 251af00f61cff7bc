# 0.2.0 truncated the log of a converted directory

Found by an independent tester (a model).

A start of 0.2.0 on upgraded directories destroyed acknowledged commits on all voters.

**Cause.** 0.3.0 raised the version of batches, but of no file that 0.2.0 checks first. That release took the newer batches beyond the sync mark for
a torn write.

**Fix.** The log's manifest has version 3, which every earlier release refuses before it changes anything. A start rewrites an older manifest before it
appends a batch. The version must grow whenever that of batches or views does.

**Cost.** The first start after the upgrade needs space for one manifest. Directories that only 0.3.0 has opened remain exposed to 0.2.0.

**Test.** `ConsensusLogTest.raisesTheVersionOfAVersion2ManifestAtTheStart`.
