# A role's check ran as the administrator whose `DELETE` cascaded

**Found by** an independent tester (a model).

**How it showed.** A role with only `REFERENCES` put `setval`, `pg_terminate_backend` or `pg_drop_replication_slot` into a check of its own table
with `ON DELETE SET NULL`. The administrator's next `DELETE` ran the call.

**Cause.** The nested statement used the caller's identity. Work without a session had a default identity, which was an administrator's, so
a subscription's checks and defaults, and the background validation of a check, had every privilege too.

**Fix.** The default is gone, and each context states its identity. A referential action, a subscription and a refresh of the time zone rules
evaluate a table's expressions as its owner; a background validation has its session's identity. An owner's expression cannot call
`set_config` on another user's session.

PostgreSQL runs the whole action as the owner. Here only the check does, so that the detail of a violation still shows only the columns that
the caller can read. A list of forbidden functions was rejected: each new function would have to be remembered.

**Tests.** `EffectiveRoleTest.checkOfAReferentialActionLacksTheCallersPrivileges`, and the end of `differential/roles.sql`.
