# A deferred violation blocked changes to the other table

Found by an independent tester (a model), also in 0.3.0. After an insert into the referencing table had left a deferred violation, most of `ALTER TABLE`
on the referenced table got `55006`. So did `ALTER`, `TRUNCATE` and `DROP` of the referencing table after a delete from the referenced one.

**Cause.** Both tables of a violated key refused changes. PostgreSQL refuses them only for the table that was written.

**Fix.** Only that table refuses, and `DROP CONSTRAINT` of a foreign key to it. A foreign key that is dropped with a table, column or key takes its violations
along, and `ROLLBACK TO` restores them.

**Cost.** None. Two cases fail later than in PostgreSQL, with `23503` at commit if the violation remains: widening the key column without a rewrite, and
`CREATE INDEX` on the written table.

**Test.** `altered_parent` in `foreign-keys.sql` of `PostgresDifferentialTest`.
