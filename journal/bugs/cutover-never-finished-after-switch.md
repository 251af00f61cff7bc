# A cutover switched, and then neither finished nor returned

**Found by** an independent tester (a model), who reviewed the [state machine](../cutover-state-machine.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `--reverse` by a member of `pg_create_subscription` | The last step created an operator class, and the return read `pg_subscription.xmin`; both need a superuser | Without one, both are omitted | Only the tester's script: such a subscription needs a password, and the tests' node has none |
| The source logged dropped objects to a table | The last step dropped a function, and the log's table was closed | That transaction runs with `session_replication_role = replica` | `CutoverSchemaChangeTest.finishesBesideAnEventTriggerThatWritesATable` |
