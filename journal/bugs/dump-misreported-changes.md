# `log dump` misreported online schema changes and rewritten staged rows

**Found by** an independent tester (a model).

**How it showed.** `--user` selected no `CREATE INDEX` or `ADD CHECK` outside a block. An online `ADD PRIMARY KEY` looked like `TRUNCATE`. Two large updates of 5,000 rows gave `written=10000`.

**Cause.** `InternalTransactions` began without a user. `RowCounter` reported the deletion of the copied relation, and counted every write of a stage entry.

**Fix.** The steps of an online change carry the session's user. A pending primary key counts as an index, and its publication clears nothing. `StagedRows` keeps the last change
of each key hash, and merges the stages of one relation at the commit. A first attempt, which counted each stage alone, missed that a transaction can have several, and that its commit can repeat a key.

**Second fix.** Two cases remained, and were reproduced on real processes. With a heap of 128 MiB, two updates of 1,500,000 rows gave `written=2606784`. A hash table
above 1/32 of the heap is now a mapped temporary file. With `--from` after the declaration of a primary key, the change still appeared as a rewrite. Its publication resembles `TRUNCATE`
with `ADD PRIMARY KEY` in a block, so `EarlierTables` searches the earlier log for the declaration, once a commit may need it.

**Cost.** 11 to 22 bytes for each staged row. Without a temporary file the command warns, and counts as before. The search can read the whole log before `--from`,
and ends at damage. Existing log keeps its empty user names.

**Tests.** `ArchiveTest.dumpReportsOnlineSchemaChangesWithTheirUserAndWithoutRows`, `dumpFromInsideAnOnlinePrimaryKeyReportsNoRows`, `dumpCountsEachRowOfAStagedTransactionOnce` and `StagedRowsTest`.
