# A restarted copy deleted the update of a second subscription

**Found by** a developer (a model), by reading [the earlier fix](resumed-copy-deleted-other-subscription-rows.md).

**How it showed.** The copy of a table without a key was interrupted, and a second subscription updated a row. The copy started again with a
truncation, and became ready without that update.

**Cause.** An unchanged row count counted as proof that nobody else had written.

**Fix.** The copy of a table that another subscription has, or has had during the copy, starts again only if the table is empty.

**Cost.** It stops with `55000` even if the other subscription has written nothing, until an operator truncates the table.

**Not covered.** A copy that began before `finalize` has no mark, so clients can write, and the count remains the only evidence. Refusing its
restart would stop every such copy at each node restart of a rolling upgrade.

**Test.** `SubscriptionCopyTest.restartedKeylessCopyKeepsTheRowsOfAFormerSubscription`.
