# An old data directory at its former path started a second history

Found by an independent tester (a model).

An only voter's directory was copied to a larger volume, and the cluster grew to three voters. Started again with its former
`--data-dir`, the node served at once, sold a seat twice, and made the correct voters exit.

**Cause.** Both kinds of evidence against an old directory were keyed by its path. The commit mark of the former path still matched
the old log, and the peer list was ignored because it named the new path.

**Fix.** The commit mark is named after the disk ID, which every copy shares. A peer list applies if it has the directory's cluster ID or
its path. The path alone still decides for an empty directory, so that a new cluster can use the address with another directory.

**Cost.** Marks of 0.3.0 are not read, so at the first start after the upgrade one or two voters wait for all members, as after a reboot.

**Tests.** `CommitMarkFileTest.directoryAtAFormerPathGetsTheLatestMark`, `SystemMachineTest.peerListOfTheSameClusterAppliesAtAnotherPath`.
