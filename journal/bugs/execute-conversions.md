# `EXECUTE` converted any argument, and changed its result type silently

**Found by.** An independent tester (a model).

**How it showed.** `EXECUTE p(true)` stored an integer. `EXECUTE p(generate_series(1, 0))` gave `XX000`. After `ADD COLUMN`, a prepared `SELECT *`
returned other columns.

**Cause.** Arguments were evaluated as explicit casts in a `SELECT`, and only the protocol's statements compared their result types.

**Fix.** Each argument needs an assignment cast, the arguments must give one row, and the result type must be the prepared one.

**Cost.** Each argument that is no string literal is described once more, from the plan cache. A subquery or aggregate as an argument is still
accepted.

**Test.** `add_opening` and `list_openings` in `sessions.sql`
