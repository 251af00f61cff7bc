# A `pg_dump` during a cutover kept both sides closed

**Found by** an independent tester (a model), who reviewed the [state machine](../cutover-state-machine.md).

**How it showed.** A dump began during `cutover --back`. Both sides answered 25006 until it ended, whatever `--max-pause` was.

**Cause.** Each transition replaced the view `turnstile_migration.state`, on which the dump held a lock. Abandoning needs a transition too.

**Fix.** The view calls a function, and a transition replaces that. `EXCLUSIVE` and `ROW SHARE` locks on the view order the commands, and
conflict with no reader.

**Test.** `CutoverSchemaChangeTest.movesWritesWhileADumpHasReadTheState`.
