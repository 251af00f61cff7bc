# A condition on a view's computed column lost its index

Found by an independent tester (a model), as a regression of [the deferred errors](excluded-row-raises-error.md). With a view
`tickets LEFT JOIN event_codes`, where `code` is `lower(code)`, `WHERE code = 'e7'` scanned all tickets. The whole table was then in the
read set, so an unrelated insert caused `40001`.

**Cause.** The condition enters the view as `has_error(code) OR code = 'e7'`. `JoinRewriter` did not know that `has_error` is false on a
null-extended row, so it kept the outer join. Nor did it pass that form on to a further view.

**Fix.** `rejectsNulls` and `translateCondition` recognize the form.

**Cost.** None.

**Test.** `PlanningTest.conditionOnAComputedColumnReducesAnOuterJoin`, through one view and through two.
