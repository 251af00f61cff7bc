# `DROP OWNED` removed the grants of others

**Found by** an independent tester (a model).

**How it showed.** Any member of a group role could run `DROP OWNED BY` that group, which removed the superuser's grants to it.

**Cause.** The statement removed every grant to the role, whoever had made it. PostgreSQL runs a `REVOKE` as the current user.

**Fix.** It removes a grant only if the user has the privileges of its grantor or of the object's owner, and otherwise warns.

**Test.** The end of `differential/roles.sql`.
