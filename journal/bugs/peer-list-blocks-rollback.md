# The peer list kept 0.2.0 from starting on its own backup

Found by an independent tester (a model).

The documented way back from an upgrade is to restore a backup with the earlier release. That release then exited with 1.

**Cause.** The state directory outlasts the data directory. The upgrade had rewritten its `.peers` file with version 2, which 0.2.0 refuses.

**Fix.** The file has version 1 again, followed by the view's position. Every earlier release ignores those trailing bytes. Files of version 2
are read, and replaced at the first start.

**Cost.** None. A state directory that 0.3.0 wrote last still stops 0.2.0, until its `.peers` files are deleted.

**Test.** `SystemMachineTest.writesAPeerListThatAReaderOfVersion1Accepts`.
