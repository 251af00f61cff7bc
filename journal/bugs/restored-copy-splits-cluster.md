# A copy of a restored directory created its cluster a second time

**Found by.** An independent tester (a model).

**How it showed.** A directory from `restore --new-cluster` was copied before its first start. The copy started later, without `--bootstrap`, while
the `--join` nodes were restarting. It served as node 1 of the same cluster ID, and sold a seat again.

**Cause.** A directory that has a cluster ID and is still to create that cluster did not wait for seeds that are down, whatever its flags.

**Fix.** Without `--bootstrap`, such a directory waits until every `--join` address answers. One that has the cluster then makes it a replica.

**Rejected or failed.** If the copy were no candidate at all, the original would defer to it for good, as it does to any seed that has a cluster ID.

**Cost.** A restored directory that is started without `--bootstrap`, against the manual, waits for all `--join` addresses. A copy that is given
`--bootstrap` while all seeds are down still cannot tell that it is not the first.

**Test.** `StartPolicyTest.restoredDirectoryCreatesItsClusterBesideASilentSeedOnlyWithBootstrap`
