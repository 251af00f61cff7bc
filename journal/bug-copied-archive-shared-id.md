# A copied archive hid the lag of the original

Found by an independent tester (a model). If the copy was continued, the nodes reported no lag for the original, and purged what it had not read.

**Cause.** Both had the same `archive-id`, and a node keeps one position for each ID.

**Fix.** The file also holds the inode of the archive's lock file. An archive with another inode gets a new ID. The path would not do, since it is
often equal on two machines, and changes with a rename.

**Cost.** After a move to another file system, the nodes keep log and report a lag for the former ID until `log release`. A block-level clone, or a
copy made before the upgrade, is not recognized.

**Test.** `ArchiveIdentityTest`.
