# A small update of a partitioned table without a key exhausted the query memory

**Found by** an independent tester (a model). No release had it.

**How it showed.** An update of 4 rows in each of 365 partitions, of 36,500 rows in all, stopped the subscription with `53200`.

**Cause.** The stream repeats the root's description for each partition. Each got a new writer, which built [its own index of the whole
table](keyless-update-stopped-subscription.md) and kept it until the commit.

**Fix.** The decoder keeps its instance of a description that has not changed, so the partitions share one writer.

**Not covered.** Each change of the source's columns within one applied batch still adds a writer.

**Test.** `SubscriptionStreamTest.appliesAnUpdateOfManyPartitionsWithoutAKey`.
