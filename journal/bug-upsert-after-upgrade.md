# `ON CONFLICT (lower(email))` failed after an upgrade

Found by an independent tester (a model). With an index from 0.2.0, the upsert got `42P10`.

**Cause.** Such an index keeps its ASCII meaning as `COLLATE "C"`, and so no longer matched the target.

**Fix.** If no index matches, the target is bound again with that collation.

**Cost.** Such an index or check still has its ASCII meaning, so it admits both `É` and `é`. That is not changed: stored rows
can violate the Unicode meaning, and a stored expression must keep its own. docs/upgrade.md says how to replace it.

**Test.** `AsciiCaseUpgradeTest.upsertKeepsInferringAnIndexOnLower`.
`upgradedIndexAndCheckDoNotYetEnforceTheUnicodeMeaning` shows what remains.
