# A resumed copy deleted the rows of a second subscription

**Found by** an independent tester (a model), in a review of [the verification](../subscription-verification.md). No release had it for a
table with a key.

**How it showed.** A second subscription applied 100 rows to a table whose copy was interrupted, and was dropped. The copy resumed, and the
table became ready without them.

**Cause.** A table counted as shared only while two subscriptions had it. The count then found too many rows, and the copy started again with
a truncation. The restart of a copy without a key used the same proof.

**Fix.** The transaction that removes a table from a subscription changes the table's mark to `SHARED` if another subscription is still
copying it. Such a table is not counted, and is not truncated after a mismatch. Clearing the mark instead needs no new value, but lets
clients write, and leaves the copy at an error for good.

**Not covered.** A copy that began before `finalize` has no mark. With a key it stops with an error at the additional rows, and deletes
nothing. Without a key its restart still truncates a `READ ONLY` table, as in 0.4.0.

**Test.** `SubscriptionCopyTest.resumedCopyKeepsTheRowsOfAFormerSubscription` and `restartedKeylessCopyKeepsTheRowsOfAFormerSubscription`.
