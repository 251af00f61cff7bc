# `INSERT ... SELECT` evaluated its list in the wrong order

Found by an independent tester (a model). `INSERT INTO t (id, reference) SELECT nextval('s'), 'T-' || currval('s')` stored
the previous row's number if the table declared `reference` first.

**Cause.** The insert evaluated the query's expressions itself, in the order of the table's columns, mixed with the defaults.

**Fix.** A select list with a volatile call is computed first, in its written order. A single row of `VALUES` keeps the order
of the columns, as in PostgreSQL.

**Cost.** None.

**Test.** The script `volatility.sql` of `PostgresDifferentialTest`, which also compares the number of calls.
