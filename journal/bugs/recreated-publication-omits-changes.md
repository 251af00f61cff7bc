# A stream passed a dropped publication without an error

**Found by** an independent tester (a model).

**How it showed.** `DROP PUBLICATION`, `UPDATE` and `CREATE PUBLICATION` in one transaction omitted the update. So did a drop in a large
transaction, with a creation right after it.

**Cause.** The stream inferred a drop from the deletion of the publication's key. A commit has only a key's last write, and a staged
deletion has another key.

**Fix.** Each statement on a publication [logs an event](../publication-events.md) among the row changes.

**Tests.** `FeedHistoryTest`, `PublisherTest.publicationCanFollowItsSlotAndBeReplacedIfItsTablesHaveNoUnloggedChange`.
