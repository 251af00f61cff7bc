# A subscription changed the first row that matched an incomplete key

Found by an independent reviewer (a model), by reading. `DELETE ... WHERE id = 2` on the source deleted the row with `id = 1`, without an
error. `migrate` was affected too, until its comparison found the difference.

**Cause.** Without a unique index on the stream's identity columns, `ReplicaWriter` scans for a row that matches them, and took the first. That
is right for `REPLICA IDENTITY FULL`, and for a key that is unique on the source. PostgreSQL 15 also sends columns that identify nothing:

- With `publish_via_partition_root` they are the root's, so there are none if only the partitions have primary keys.
- The generated columns of a key are not published, and the others need not be unique.

**Fix.** Unless the identity has every column, the scan continues after a match, and a second one stops the subscription with `55000`.
`migrate check` reports both kinds of table. Refusing only an empty identity would have missed the second kind.

**Cost.** A target without an index on the source's key reads the whole table for each change, instead of half.

**Tests.** `SubscriberTest.stopsIfOnlyThePartitionsHaveAReplicaIdentity`, `stopsIfTheStreamOmitsAGeneratedColumnOfTheKey`, and two tables in
`MigrateCommandTest.checkListsEveryProblemAndChangesNothing`.
