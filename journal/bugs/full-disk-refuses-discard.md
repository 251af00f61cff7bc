# `node discard-old-data` was refused on a full disk

**Found by** an independent tester (a model).

**How it showed.** With no free bytes, a shard's repair reported `DISK_ERROR`, so the command that frees space was refused. With 20 MiB free
it worked.

**Cause.** Only a download checked the free space, and its directory could not be created.

**Fix.** Every local error of a copy checks the free space too, and `DISK_SPACE` takes precedence.

**Tests.** `RepairDiskSpaceTest.discardsADamagedShardOnADiskWithoutAnyFreeBytes`.
