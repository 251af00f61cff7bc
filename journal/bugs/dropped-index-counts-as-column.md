# Dropped expression indexes counted toward the column limit

Found by reading the code, and reproduced on a table of 1,599 columns: the first expression index got `54011`.

**Cause.** Each index expression is a hidden column, whose position stayed after `DROP INDEX`, and the limit counted positions.

**Fix.** The limit counts only declared columns, dropped ones included, as PostgreSQL does. A new expression takes the position of a dropped
one of the same type, so repeated rebuilds do not widen the table.

**Cost.** None.

**Test.** `StatementLimitsTest.droppedExpressionIndexesDoNotCountTowardTheColumnLimit`.
