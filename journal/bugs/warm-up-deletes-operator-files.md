# A start deleted an operator's `warm-up` directory

An independent tester (a model) found it on real processes.

**Symptom.** Every file under `DATA/warm-up` was gone after a start.

**Cause.** `CodeWarmer` used that fixed name for its temporary cluster, and deleted it at each start in case an earlier process had been
killed.

**Fix.** The directory is `warm-up-UUID`, and a start deletes only names of that form.

**Cost.** A `warm-up` directory of a few MiB that a killed node of an earlier release has left stays. It may be deleted.

**Test.** `CodeWarmerTest.deletesOnlyTheDirectoryOfAnInterruptedWarmUp`.
