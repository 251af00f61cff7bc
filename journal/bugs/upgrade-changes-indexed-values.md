# An upgrade changed the values of indexed expressions

**Found by.** An independent tester (a model); the nested arrays by reading.

**How it showed.** After an upgrade, an index on `code ~ '^\d{02}$'` missed a row, admitted a duplicate, and gave `XX000` after a `DELETE`.
So did indexes of 0.2.0 on a row `IN` list with a `real`, or on `[[:cntrl:]]`. An index on `ARRAY[ARRAY[a]]::text[]` failed every statement on its table.

**Cause.** Fixes changed how stored expressions are evaluated, and the old entries stayed in use.

**Fix.** `ChangedExpressions` recognizes these forms, and [`IN` lists with a column](in-list-with-column.md), when a catalog entry from before
version 4 is read. Such an index is recorded as stale under its relation ID, so a rebuild clears the mark. Queries ignore it, and its uniqueness is checked
on the rows. Such a check becomes `NOT VALID`. A nested array gets the cast to text that it had implicitly.

**Rejected.** Rewriting the text to its old meaning, as for `lower()`: a pattern can be a column, and a unique index would not enforce its declared meaning.

**Cost.** Catalog version 4 has another list. Until a stale index is created again, queries lose it, and if it is unique, each statement with a new key
scans the table. The recognition is by syntax, so it also marks some unchanged expressions, such as all computed patterns. Views, and inner arrays that a function or
operator returns, [followed later](stored-nested-array-refused.md).

**Test.** `ChangedExpressionUpgradeTest`
