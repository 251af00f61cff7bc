# Queued query strings exhausted the sequencer's heap

**Found by.** An independent tester (a model), as a regression of [the fix for the lock order](deadlock-despite-key-order.md). No release had it.

**How it showed.** 60 query strings each updated 31,000 rows and then one locked row. A sequencer with `--memory 512MiB` ran out of heap.

**Cause.** A commit that queues first locks the rows of its earlier statements, and nothing compared those with `maxLockCount`. The same held for a starving or restarted commit, which locks all its keys.

**Fix.** A commit takes these optional locks only if it then has at most 1,024, or if the held and the pending keys of all transactions stay within half of `maxLockCount`.
Otherwise it queues for its first 1,024 contended keys, and gets no error. Pending keys count because many queued requests can be granted at once.

**Cost.** Above that limit, a block can get `40P01` beside such a commit, once the commit has restarted three times.

**Test.** `LockingTest.commitOmitsPostponedLocksBeyondTheSequencersLimit` and `starvingCommitLocksOnlyItsConflictsBeyondTheSequencersLimit`.
