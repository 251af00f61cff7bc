# Repeated loads kept a commit with slow reads from ending

Found by an independent tester (a model), who tried to break [the previous fix](heartbeat-starves-staged-commit.md).

**How it showed.** A block read one table for 4 s and wrote one row, while another session repeated loads of 10 MB into an unrelated table. Its `COMMIT` ended only when the loads did,
and writers into its protected reads waited as long. In another case, updates of a parent row delayed a staged commit, and one of them waited for 11 s.

**Cause.** Opening a stage sent every transaction on its relation back for a refresh, regardless of read protections. A load also opens a stage for its reads of the catalog, which every transaction reads.
The previous fix applied only to commits that read the stage directory, and its check failed for the same reason. It also took an update of a parent row for a change of an existence read.

**Fix.** A new stage invalidates only its relation's writers, which must look for its markers. Readers depend on it only once it is published.
That was undone when [two seeds of a fault test failed](../serializability-test-floor.md), and restored once the cause of such failures was fixed. The tester's `COMMIT` beside loads into another table now takes 0.1 s.
Every refused commit with slow reads lets the sequencer check them, and repeats only its existence reads. A tester starved that version with 100,000 of those, so the sequencer checks them too if there are over 4,096.
Successful loads into other keys of the read table still starved it, so a commit that has protected its reads also delays all publications in their relations.

**Cost.** One more hash in a commit for each written relation. A load can wait for up to eight rounds of such commits.

**The mover ignores read protections.** That breaks no promise. It writes the values that readers already see, so it causes refreshes and no conflict, and only until its stage is moved.
`SlowRefreshTest.moverDoesNotAbortAProtectedRead` shows this.

**Test.** `SlowRefreshTest.commitsBesideRepeatedLoads`, `commitsBesideRepeatedPublicationsOutsideItsRange`, `commitsDespiteManySlowExistenceReads` and `updatesOfAParentRowDoNotRepeatTheScan`.
