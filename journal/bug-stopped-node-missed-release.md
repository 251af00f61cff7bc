# A stopped node missed `log release`

Found by an independent tester (a model). It then reported a growing archive lag without end.

**Cause.** Each node has its own list of archives, and only the command changed it.

**Fix.** Nodes store the last progress of each released archive. A node with a silent archive asks a random member for that list each second, and
repeats the release unless it knows of later progress. A record in the log would need a majority, which `log release` does not.

**Cost.** One small call each second from each node while an archive is stopped.

**Test.** `ArchiveRegistryTest.repeatsAPeersReleaseUnlessTheArchiveHasResumed`.
