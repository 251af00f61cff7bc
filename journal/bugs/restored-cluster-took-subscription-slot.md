# A restored cluster consumed the live cluster's subscription

**Found by** an independent tester (a model).

**How it showed.** While the live node restarted, the copy from `restore --new-cluster` took its slot and confirmed its rows. The live
subscription then stopped at the gap.

**Cause.** A backup has the subscription with its password, and every node runs an enabled one.

**Fix.** `restore --new-cluster` disables each subscription in the restored shards. A stored cluster ID would have needed cluster version 2,
and missed every earlier backup.

**Test.** `SubscriptionStreamTest.restoredClusterTakesNoSlotUntilItsSubscriptionIsEnabled`.
