# Both sides of a migration returned the same sequence values

**Found by** an independent tester (a model), who read the fence and then reproduced it.

**How it showed.** After a cutover, `SELECT nextval(...)` returned the same value on PostgreSQL and on Turnstile. An application that fetches
an ID first, gets `25006` for its insert, and retries on the other side with that ID, collides with a later value there.

**Cause.** The fence was a trigger on each table, and `READ ONLY` is a property of tables. A sequence has neither.

**Fix.** The rejecting side's sequences are set to their limits, so `nextval` gives `2200H`. The same transaction saves the earlier state in
`turnstile_migration.sequences` of that server. The transaction that decides or abandons a cutover sets the values.

| Other option, by reasoning | Why not |
|---|---|
| A restriction in the manual | It was the first choice, but leaves a wrong answer. |
| `REVOKE` | It does not bind an owner or a superuser. |
| Lower `MAXVALUE`, and restore it from the other side | An adapted schema can have other limits there. |
| Leave a gap at the cutover | It only postpones the collision. |

**What failed.** The first version passed its test, but under load the deciding transaction failed in every attempt. In Turnstile a failing
`nextval` still reserved a block, which conflicts with a restart of the sequence. A sequence without any usable value now reserves none.

**Check.** The [test with kills](../cutover.md#an-independent-test) got two clients that call `nextval` on both sides. In about 30 round trips
with PostgreSQL 15 and 18, and 120 kills in and around the pauses, none of over 2 million values was repeated.

**Cost.** With 500 sequences, single runs on an overloaded machine paused writes for 3.8 and 4.4 s, and for 2.2 s on the way back. A
transaction that has called `nextval` delays the cutover as a writer does. The user must own the sequences.

**Not covered.** A sequence with `CYCLE`, which repeats values anyway, and one that is created on the following side, until the next cutover.
[A later fix](fence-accepted-writes.md) closes most of these.

**Tests.** `MigrateCommandTest.onlyTheSideThatAcceptsWritesReturnsSequenceValues`,
`SequenceFenceTest.failedCallsOnAnExhaustedSequenceDoNotConflictWithItsRestart`.
