# A staged transaction wrote back a value that `verify` had repaired

**Found by** an independent tester (a model).

**How it showed.** A large upsert on a node with a wrong row stayed open during `verify`, which repaired the row. Its commit then stored the wrong
value on every node, and the next `verify` found no difference.

**Cause.** Staging replaces a transaction's point reads by the stage, which ordinary writers discard on a conflict. A dispute only made
transactions repeat their reads, and a repair writes past the stages.

**Fix.** The commit of a dispute discards the open stages of its relations, so their transactions get `40001`.

**Test.** `VerifyTest.stagedTransactionDoesNotCommitAValueThatWasRepaired`.
