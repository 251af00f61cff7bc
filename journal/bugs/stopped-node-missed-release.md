# A stopped node missed `log release`

Found by an independent tester (a model). It then reported a growing archive lag without end.

**Cause.** Each node has its own list of archives, and only the command changed it.

**Fix.** Nodes store the last progress of each released archive. Each node asks a random voter for that list each second, and
repeats the release unless it knows of later progress. A record in the log would need a majority, which `log release` does not.

**Cost.** One small call each second from each node.

**Test.** `ArchiveRegistryTest.repeatsAPeersReleaseUnlessTheArchiveHasResumed`.
