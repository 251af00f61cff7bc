# pgjdbc's `ResultSet.updateRow` got `42601`

**Found by.** An independent tester (a model).

**How it showed.** The driver built an `UPDATE` without a column name.

**Cause.** It finds that name through the table OID and the column number of RowDescription, which were always 0.

**Fix.** The planner sets both for each output that is a plain reference to a table's column.

**Cost.** As with PostgreSQL, drivers now query the system catalogs for some metadata of a result. Columns of views and subqueries still have 0.

**Test.** `KnownProtocolIssuesTest.rowDescriptionNamesTheTable`
