# A copy ignored deletions in a partition with another replica identity

**Found by** an independent tester (a model).

**How it showed.** 100 rows that the source deleted during the copy stayed in the ready table.

**Cause.** The stream describes the root's identity, but sends the partition's columns, and nulls in the others. During a copy, a row that
is not found counts as not yet copied.

**Fix.** A null in a column that the search for the row needs is an error. Such a deletion already stopped a ready table. The first fix
rejected every null of the identity, and so [stopped changes that 0.4.0 applied](partition-change-stopped-subscription.md). Other unnoticed changes fail [the
verification](../subscription-verification.md).

**Test.** `SubscriptionCopyTest.deletionWithoutTheRootsIdentityIsAnError` and `unpublishedChangeDuringTheCopyIsCopied`.
