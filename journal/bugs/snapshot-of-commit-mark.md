# One volume snapshot rolled back the data and its commit mark

Found by an independent tester (a model).

The shipped service keeps the data and state directories side by side. After a rollback of that volume without a reboot, an only
voter served at once and sold a seat twice.

**Cause.** A rollback keeps inodes, so the old commit mark was valid and matched the old log.

**Fix.** The mark is valid only until a reboot, so it needs no disk: it is now in `/dev/shm`. A second copy is in the state directory
only if that is on another device; it outlasts a container's `/dev/shm`. The higher valid copy counts.

**Rejected.** Distrusting every mark on the data's device, without a replacement. With the default layout, an only voter would then wait for
a dead replica after each restart of its process.

**Cost.** One or two voters whose `/dev/shm` is absent or emptied, and whose state directory shares the data's device, wait as after a reboot.

**Test.** `CommitMarkFileTest.outlastsARollbackOfTheVolumeThatHasBothDirectories`.
