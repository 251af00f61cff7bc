# The upgrade's casts made equal arrays differ

**Found by.** An independent tester (a model), as a regression of [an unreleased fix](stored-nested-array-refused.md).

**How it showed.** With `v varchar(6)`, a view of 0.3.0 with `SELECT ARRAY[v]::varchar[] ... GROUP BY ARRAY[v]` got `42803`. `ON CONFLICT` with an old index's array expression got `42P10`.

**Cause.** The upgrade casts each element that can be an array to the element type. On a scalar with a length, that cast binds as a `Relabeling`, which the other expression lacks.

**Fix.** `PlanningState.isEquivalent` ignores an array element's `Relabeling` to its own type. `IndexExpressionMatcher`, which by then compared conflict targets, ignores it too.

**Rejected.** Removing it in the binder: the element would no longer match `GROUP BY v::varchar`.

**Cost.** None.

**Tests.** `arrayOfScalarsWithALengthMatchesTheGroupingKeyOfAView` and `arrayOfScalarsWithALengthRemainsAConflictTarget` in `ChangedExpressionUpgradeTest`.
