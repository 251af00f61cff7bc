# An `IN` list of rows compared in a common type

Found by an independent tester (a model), also in 0.3.0. On a `char(3)` column, `(c, id) IN (('a '::text, 1), ('a', 3))` matched `('a', 1)`. PostgreSQL matches no row.

**Cause.** `ComparisonBinder.findElementType` converted one field of all rows to a common type, here `char`, which ignores trailing spaces. PostgreSQL resolves an operator for each row.
`varchar` beside `char`, and an untyped literal between a `date` and a `timestamp`, differed likewise.

**Fix.** A field with several types uses one hash set only if all rows compare it in the same type, or all types are exact numbers. Otherwise the rows are compared one by one.
`ChangedExpressions` marks an earlier release's index with such a list as stale, and such a check as not validated.

**Cost.** A list with mixed comparison types is a disjunction. The upgrade reads only syntax, so it also marks some unchanged lists, such as those with a function call in an element.

**Tests.** `row-lists.sql` in `PostgresDifferentialTest`, and `ChangedExpressionUpgradeTest`.
