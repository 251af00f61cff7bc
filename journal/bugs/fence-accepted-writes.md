# PostgreSQL accepted writes after the cutover

**Found by** an independent tester (a model).

**How it showed.** It acknowledged writes to a table that was added as documented, and from a session with `session_replication_role = replica`. A replicated
`TRUNCATE ... RESTART IDENTITY` reopened a sequence. Sequences with `CYCLE`, and new ones, were never closed.

**Cause.** The triggers were created once, and fired only for origin sessions.

**Fix.** They are `ENABLE ALWAYS`, and exempt only the reverse subscription's workers. An event trigger closes whatever a schema change has created or
opened, and an `AFTER TRUNCATE` trigger closes restarted sequences. `CYCLE` is saved and cleared. A cutover refuses a source with another enabled
subscription, whose row changes fire no statement trigger. In Turnstile, `REFRESH PUBLICATION` makes an added table read-only.

**Not covered.** Event triggers need a superuser, and `setval` fires no trigger.
[A later fix](new-objects-open-during-migration.md) closes Turnstile's new objects.

**Test.** `CutoverSchemaChangeTest.fenceStaysClosedAcrossSchemaChanges` and `addedTableRejectsWritesInTurnstile`.
