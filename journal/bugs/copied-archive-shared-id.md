# A copied archive hid the lag of the original

Found by an independent tester (a model). If the copy was continued, the nodes reported no lag for the original, and purged what it had not read.

**Cause.** Both had the same `archive-id`, and a node keeps one position for each ID.

**Fix.** The file also holds the inode and device of the archive's lock file, its path, and the machine ID. An archive gets a new ID if the inode or the
machine ID has changed, or both the device and the path. A rename changes only the path, and a reboot at most the device. In addition, a node answers each
report with the progress that it knew before. If that is ahead of the same process's previous report, a clone is running, and the archiver takes a new ID.

**Failed attempt.** The inode alone, which a block-level clone keeps.

**Limit.** A clone with the same machine ID, and the same path or device, that starts while the original is stopped has the same bytes and surroundings as
a restart of the original. A new ID at each start would be safe, but every restart would then pin log and raise the alert until `log release`. A copy made
before the upgrade is recognized only while both run.

**Cost.** After a move to another file system or machine, the nodes keep log and report a lag for the former ID until `log release`.

**Test.** `ArchiveIdentityTest` and `ArchiveSourcesTest.theSlowerOfTwoRunningClonesDetectsTheOther`.
