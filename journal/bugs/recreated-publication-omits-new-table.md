# A stream omitted the rows of a table that only one end of a publication's life had

**Found by** an independent tester (a model), who tried to break the [publication events](../publication-events.md).

**How it showed.** A transaction dropped a publication, filled a new table, and created the publication again with it. The stream delivered the
table's later rows without its first ones, and without an error. So did a backlog of a table that a newer publication had lost again.

**Cause.** Changes were compared with the dropped publication's tables, and with those in the present catalog.

**Fix.** A creation logs its tables, and both checks include them. The stream gets `42704`, as from PostgreSQL 15.

**Tests.** `PublisherTest.failsIfOnlyTheReplacedPublicationHasATableThatChangedMeanwhile`,
`PublisherTest.newerPublicationFailsAtTheBacklogOfATableThatItHasLostSince`.
