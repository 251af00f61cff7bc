# One writer made an online primary key fail

Found by an independent tester (a model). With wide rows and several indexes, `ADD PRIMARY KEY` got `40001` beside a single
slow writer.

**Cause.** A batch above 8 MiB is staged, and can then conflict before its commit. `InternalTransactions` repeated only
conflicts of the commit.

**Fix.** It also repeats a conflict of the body. The batch shrinks, as after any conflict.

**Cost.** None.

**Test.** `OnlineSchemaChangeTest.batchIsRepeatedAfterAConflictOfItsStagedWrites`.
