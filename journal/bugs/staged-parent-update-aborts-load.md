# A staged update of a parent row aborted a load of its children

Found by an independent tester (a model).

**How it showed.** A block updated a column of one parent row, and inserted 10 MB elsewhere, which staged the update too. Another session's `COPY` of children then got `40001`. In the opposite order, both committed.

**Cause.** A flush compared its existence reads with all entries of the other stages. The two other comparisons, of a flush's writes and of ordinary writes with markers, already counted only deletions.

**Fix.** An existence read overlaps only a staged deletion. A deletion that replaces the update later finds the load's marker in its own flush.

**Cost.** If another stage has an entry for any parent that a flush has checked, one lookup for each of its parents.

**Tests.** `StarvationTest.stagedUpdateOfAParentDoesNotAbortALoad`. `stagedDeletionOfAParentAbortsALaterLoad` and `stagedDeletionThatReplacesAnUpdateOfAParentLosesAgainstALoad` check that deletions still conflict.
