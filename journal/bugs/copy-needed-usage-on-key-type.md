# A copy failed without `USAGE` on the schema of its key's type

**Found by** an independent tester (a model). No release had it.

**How it showed.** A table of 12 MB had an enum in its key. A user with only `SELECT` on it got "permission denied for schema" in every attempt.

**Cause.** [The bounds of a key range](resumed-copy-skipped-citext-rows.md) were cast to the base type, and resolving its name needs `USAGE`.

**Fix.** `KeyOrder` omits the cast if the user may not name the type. PostgreSQL then infers the literal's type from the column.

**Not covered.** A type with its own operators, such as `citext`, needs `USAGE` on their schema, and so does a domain on that of its enum.
Without it the index's order cannot be expressed; 0.4.0 used a wrong order for `citext`.

**Test.** `SubscriptionCopyTest.copyNeedsNoPrivilegeOnTheSchemaOfTheKeyType`.
