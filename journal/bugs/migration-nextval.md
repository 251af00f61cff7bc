# The side of a migration that rejects writes still answers `nextval`

**Found by** an independent tester (a model), who read the fence and then reproduced it.

**How it shows.** After a cutover, `SELECT nextval(...)` returns the same value on PostgreSQL and on Turnstile. An application that fetches
an ID first, gets `25006` for its insert, and retries on the other side with that ID, collides with a later value there. A key refuses the
second row with `23505`; a column without one stores both. A default's `nextval` is safe, because its statement fails.

**Cause.** The fence is a trigger on each table, and `READ ONLY` is a property of tables. A sequence has neither.

**Open.** The manual states the restriction. The options, by reasoning:

| Option | Why not |
|---|---|
| `REVOKE` | It does not bind an owner or a superuser. |
| Lower each sequence's `MAXVALUE` | The error is `2200H`, on which no application changes sides, and the old limit must be stored for the way back. |
| Leave a gap at the cutover | It only postpones the collision. |

**Test.** `MigrateCommandTest.sideThatRejectsWritesReturnsNoSequenceValueOfTheOther` is expected to fail.
