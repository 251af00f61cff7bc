# A resumed copy skipped a row that violated the target's key

**Found by** an independent tester (a model).

**How it showed.** With the key `(id, year)` at the source and `(id)` here, the copy failed once with `23505`, and its retry became ready
without the row. The deletion of that row then removed another.

**Cause.** A lookup compared only the columns of the target's index, and the copy skipped whatever it found.

**Fix.** A lookup compares every column of an index identity, and the copy skips only an identical row. With `REPLICA IDENTITY FULL` the
tail still finds a row by the target's key alone, as PostgreSQL does, because clients may change its other columns.
[A partition's narrower identity](partition-change-hit-other-row.md) replaces its root's.

**Test.** `SubscriptionCopyTest.rowsThatViolateANarrowerTargetKeyKeepTheTableUnready` and
`deletionOfAMissingRowKeepsAnotherWithItsTargetKey`.
