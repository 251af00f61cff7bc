# `ntile` of a column with nulls gave only nulls

Found by an independent tester (a model). If the bucket count was null in a partition's first row, every row got null.

**Cause.** The count was always read from the first row. PostgreSQL reads it from each row until it is not null.

**Fix.** The buckets begin at that row.

**Cost.** None.

**Test.** The script `windows-and-recursion.sql` of `PostgresDifferentialTest`.
