# An invalid constant in `SET`, and a type change beside a `NULL` argument, succeeded

**Found by** a comparison with PostgreSQL.

**How it showed.** An `UPDATE` without rows accepted an overlong `varchar` literal, instead of `22001`. An `integer` column under an index on `coalesce(a, null)` could become `text`, instead of `42804`.

**Cause.** Only an `INSERT` evaluated its constants at the start. Stored expressions recorded the types of string literals, but not of `NULL`.

**Fix.** A constant value in `SET`, also of `ON CONFLICT`, is evaluated at the start. A `NULL` that is a function's argument or a result of `CASE` is stored with its type.
A first attempt broke the `NULL::unknown` of PostgreSQL's dumps, whose cast lay outside the rewritten text.

**Cost.** Definitions show `NULL::integer`, as in PostgreSQL.

**Tests.** `PostgresDifferentialTest.invalidConstantFailsAnUpdateWithoutRows`, `nullArgumentOfAnIndexKeepsItsType` and `storedExpressionAcceptsANullArgument`.
