# A stack overflow disabled a feature until a restart

Found by an independent tester (a model). A long chain of `WITH` queries overflowed the stack during the first use of `jsonb`, a
regular expression or a time zone. Every later use failed with `NoClassDefFoundError`. Once a lock of the JSON parser stayed held.

**Cause.** Only the parser limited nesting. `WITH` queries and views add depth without any nesting in the
text, and `StackOverflowError` was caught as if that were safe.

**Fix.** `PlanningState` computes the depth of the whole plan, and refuses more than 5,000 levels with `54001` before anything
runs. A connection has a stack of 32 MiB, several times what that depth needs.

**Cost.** Some deeper plans that happened to fit the stack are refused. The stack is address space; only touched pages take memory.

**Tests.** `ExpensiveStatementTest.refusesDeepPlansBeforeTheyRun` and `runsOrRefusesTheDeepestViews`.
