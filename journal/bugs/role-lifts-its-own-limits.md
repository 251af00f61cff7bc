# A role lifted its own limit, and the audit log cut a `GRANT`

**Found by** an independent tester (a model).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A role removed the `temp_file_limit` that an administrator had set for it | Any user could set it | Only a superuser sets or overrides a role's default. Without a default anyone can still limit a session, as the manual shows. | `EffectiveRoleTest.roleCannotLiftItsFileLimit` |
| The audit log's line ended before the grantee | It used the text that the statistics retain, of 1,024 characters | A schema change keeps its whole text, and the statistics cut it | `SessionActivityTest.loginsAndSchemaChangesAreLoggedWithoutStrings` |
| A list of 100,000 privileges for as many grantees ignored `statement_timeout` | Each pair became a grant | Repeated names count once, and each object checks for cancellation | `EffectiveRoleTest.repeatedPrivilegesAndGranteesCountOnce` |
