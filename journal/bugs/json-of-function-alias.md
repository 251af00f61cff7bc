# `jsonb_agg` over a function's alias wrapped each element

**Found by.** An independent tester (a model).

**How it showed.** `UPDATE carts SET seats = (SELECT jsonb_agg(seat) FROM jsonb_array_elements(seats) seat ...)` stored `[{"value": {...}}]`.

**Cause.** A whole-row reference was always a record. In PostgreSQL, that of a function with a scalar result and no ordinality is the value.

**Fix.** The namespace marks such a function, and `ContainerBinder.bindWholeRow` returns its value. A table or subquery with one column stays a
record.

**Cost.** None. Rows that the bug has changed cannot be told from intended ones.

**Test.** The last block of `types.sql` in `PostgresDifferentialTest`
