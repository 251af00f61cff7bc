# A large `CREATE INDEX` in a block lost its table lock

Found by an independent tester (a model).

**Symptom.** If one scan of the table took over 5 s, a waiting writer got the lock during `COMMIT`, which then failed with
`40001`.

**Cause.** A flush repeated the whole scan in one task of a worker. The origin takes a task that lasts 5 s for a hung disk, and
gives up all its locks.

**Fix.** The flush repeats its reads with `ReadComparison`, in tasks of 256 KiB, as a refresh does.

**Cost.** None.

**Test.** `StagingTest.scanOfALargeRelationIsValidatedInSeveralTasks`.
