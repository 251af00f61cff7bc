# Valid upserts got `42P10` after a dump, or with a `timestamptz` literal

Found by an independent tester (a model), also in 0.3.0. After a restore of PostgreSQL's dump, `ON CONFLICT (seat) WHERE status IN ('held', 'sold')` and
`ON CONFLICT (coalesce(seat, -1))` matched no index. `coalesce(deleted_at, 'infinity')` never did, nor did `active = true` match `active`.

**Cause.** Expressions were compared by structure, and the dump has `= ANY (ARRAY[...])` and `'-1'::integer`. The planner did not know the session's
time zone, so no `timestamptz` literal equaled a stored constant.

**Fix.** `IndexExpressionMatcher` compares constants by value, list tests as disjunctions, and conditions with `NOT` moved inwards. Each rewrite keeps
the value, also a null. A conflict target can also imply the predicate case by case, as `n = 1` implies `n IN (1, 2)`. A plan that has compared a
`timestamptz` literal is reused only in the same time zone.

**Rejected.** The proof by cases for queries: it pins more literals, so a query would be planned again for each value. A query uses a partial index if it
repeats the predicate in either spelling.

**Cost.** Such a statement has one plan for each time zone.

**Tests.** `PostgresDifferentialTest.conflictTargetMatchesItsIndexAlsoAfterADump` and `conflictTargetMatchesOnlyAnImpliedPredicate`.
