# The read-only user wrote after `SET ROLE`

**Found by** an independent tester (a model).

**How it showed.** After `SET ROLE pg_read_all_data`, the users file's `reader` deleted from a table that was granted to `PUBLIC`, changed
default privileges, and rewound any sequence if it reset the role within the statement or before a portal's fetch.

**Cause.** The file's role was checked only while no other role was set, and stored privileges only while one was. A change of the role between
the two checks passed both.

**Fix.** The role in the file is an upper bound for the login, under any `SET ROLE`.

**Test.** `EffectiveRoleTest.readOnlyUserCannotWriteUnderAnotherRole`.
