# A large `COPY` failed if its foreign key referred to a `UNIQUE` column

Found by an independent tester (a model). About 20 MB failed with `54000`, although the same load worked with a reference to
the primary key.

**Cause.** Each check scanned the unique index, and stopped at the first entry. Only a scan that has reached the end of its
prefix can be staged, so one read for each row stayed in memory.

**Fix.** The lookup reads to the end of the prefix, which has one entry. That also covers `ON CONFLICT`.

**Cost.** One more step of the iterator for each match.

**Test.** `StatementLimitsTest.lookupsInAUniqueIndexLeaveNoReadThatCannotBeStaged`.
