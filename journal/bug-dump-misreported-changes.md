# `log dump` misreported online schema changes and rewritten staged rows

**Found by** an independent tester (a model).

**How it showed.** `--user` selected no `CREATE INDEX` or `ADD CHECK` outside a block. An online `ADD PRIMARY KEY` looked like `TRUNCATE`. Two large updates of 5,000 rows gave `written=10000`.

**Cause.** `InternalTransactions` began without a user. `RowCounter` reported the deletion of the copied relation, and counted every write of a stage entry.

**Fix.** The steps of an online change carry the session's user. A pending primary key counts as an index, and its publication clears nothing. `StagedRows` keeps the last change
of each key hash, and merges the stages of one relation at the commit. A first attempt, which counted each stage alone, missed that a transaction can have several, and that its commit can repeat a key.

**Cost.** 11 to 22 bytes of heap for each staged row, up to 1/32 of the heap for a stage. Beyond that, each change of a further row counts. If `--from` follows the declaration
of a primary key, the change appears as a rewrite. Existing log keeps its empty user names.

**Tests.** `ArchiveTest.dumpReportsOnlineSchemaChangesWithTheirUserAndWithoutRows`, `dumpCountsEachRowOfAStagedTransactionOnce` and `StagedRowsTest`.
