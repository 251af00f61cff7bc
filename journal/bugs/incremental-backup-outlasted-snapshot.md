# `backup --base` failed if hashing a shard took 10 s

Found by an independent tester (a model). The message claimed that the source had restarted, was low on space or had found damage.

**Cause.** A source deletes a snapshot that is unused for 10 s. Only the download renewed the lease, and it starts after the base's files are hashed.

**Fix.** `ShardFetcher` renews the lease each second, from the opening of the snapshot until the download is complete.

**Cost.** The source keeps its snapshot during the hashing.

**Test.** `ShardFetcherTest.renewsTheLeaseWhileOldFilesAreHashed`.
