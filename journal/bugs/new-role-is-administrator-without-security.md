# A new role was an administrator under `--insecure`

**Found by** an independent tester (a model).

**How it showed.** About one in twenty logins right after `CREATE ROLE` had all privileges for its whole session.

**Cause.** Without security an unknown name is an administrator, and the name was looked up in the node's applied state.

**Fix.** The lookup is a strict read. Only `turnstile`, which cannot be a new role, still logs in without a majority.

**Test.** `TrustedLoginTest.roleThatTheNodeHasNotAppliedIsNoAdministrator`.
