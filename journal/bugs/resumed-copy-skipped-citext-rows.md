# A resumed copy omitted rows of a `citext` key

**Found by** an independent tester (a model).

**How it showed.** After one reset of its connection, a copy lacked about 2,000 of 30,000 rows, and was ready without an error.

**Cause.** The session has an empty search path. `ORDER BY` used the order of `citext`, but the bound `email > 'x'` resolved to the operator
of `text`.

**Fix.** `KeyOrder` names the operators of each column's default operator class, and casts both sides to the base type
([if the user may name it](copy-needed-usage-on-key-type.md)). A row comparison has
only one operator name, so a key of mixed types gets nested comparisons. A resumed table also passes [the
verification](../subscription-verification.md), which completes a copy that 0.4.0 began.

**Test.** `SubscriptionCopyTest.generatedTablesAreEqualOnceReady`, `SubscriptionUpgradeTest`.
