# A renamed or newer publication silently skipped a consumer's backlog

**Found by** an independent tester (a model).

**How it showed.** A PostgreSQL subscriber was 100 orders behind, and got a new publication name: that of a rename, or that of a newer
publication of the same table. It continued without those orders and without an error. After the rename, the old name was refused at once.

**Cause.** A stream checked its names against the present catalog, and matched them against the names in the log. It took "did not exist
then" for "does not have this table".

**Fix.** The stream [follows what each name denotes](../publication-events.md) at its position. A renamed publication is matched by its ID,
the old name works up to the rename, and a publication that is yet to be created gives `42704` before any keepalive passes the change.

**Tests.** `FeedHistoryTest`, `PublisherTest.renamedPublicationDeliversItsBacklogUnderEitherName`,
`PublisherTest.newerPublicationFailsBeforeTheBacklogOfItsTablesIsSkipped`.
