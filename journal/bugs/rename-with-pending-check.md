# `RENAME` failed beside a pending deferred check

**Found by.** An independent tester (a model).

**How it showed.** Renaming a column, table or constraint got `55006` while a deferred foreign key was violated. PostgreSQL allows it.

**Cause.** A pending violation names its tables and its foreign key, so renames were refused like other changes.

**Fix.** A rename also renames the pending violations, and `ROLLBACK TO` restores them. Removing only the refusal would have skipped their check.

**Cost.** None.

**Test.** `pending_child` in `foreign-keys.sql` of `PostgresDifferentialTest`
