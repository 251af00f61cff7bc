# The charge for settings survived `DISCARD ALL`

Found by an independent tester (a model), as a regression of [an unreleased fix](cursor-parameters-uncharged.md). On a node with `--memory 1GiB`,
200 connections each set 240 values of 1,000 bytes and ran `DISCARD ALL`. Another session's sort then got `53200`.

**Cause.** A session was charged for its largest settings until it closed.

**Fix.** The end of a transaction drops the earlier states, and returns their charge to the pool. That also covers `RESET`, `SET LOCAL` and a rollback.
The [custom names](custom-setting-forgotten.md) remain, and stay charged.

**Cost.** A transaction that changed a setting sums the sizes once more.

**Test.** `RetainedStateTest.chargeForSettingsEndsWithTheTransactionThatDiscardsThem`
