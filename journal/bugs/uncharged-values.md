# Four kinds of read-only request exhausted the heap

Found by an independent tester (a model). Each ended a node with `--memory 2GiB`: a cast to `char(10000000)[]`, a Bind with 15
arrays of a million elements, 40,000 savepoints in a transaction with 1,000 advisory locks, and 27,000 prepared statements with
1,450 result columns.

**Causes.** `ElementCounter` ignored the length of strings. A portal was charged for its message, not its decoded values. Each
savepoint kept a copy of the locks. A prepared statement was not charged for its description.

**Fix.** Strings, parameters and descriptions are charged, parameters one by one while they are decoded. Savepoints share an
immutable list of locks, and are charged for the modes of `SET CONSTRAINTS`, which were copied in the same way. SQL `PREPARE` has
no limit on its count, but this budget bounds it.

**Cost.** An array parameter counts about 55 bytes for each element against the client budget.

**Tests.** `MemoryAccountingTest`, and `ExpensiveStatementTest.chargesDecodedArrayParameters` and
`chargesTheResultColumnsOfPreparedStatements`.
