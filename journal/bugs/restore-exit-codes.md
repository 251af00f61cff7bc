# `restore` confused a full disk with damaged input

Found by an independent tester (a model). A disk that filled during the last flush gave exit code 5, and a changed position in `backup.json` gave 1.

**Cause.** A shard of the output at the wrong cursor was reported as malformed data, and every failure of the store as a general one.

**Fix.** A shard of the output that fails or is not flushed gives 1, the latter with the free space. A shard that fails its checks at the installation
gives 5.

**Cost.** None.

**Test.** `OfflineStoreTest`, and `BackupTest.dumpsLogAndRefusesDamagedOrInterruptedBackups`.
