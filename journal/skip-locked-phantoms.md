# Validating the end of a `SKIP LOCKED` result

**Problem.** Only the returned rows were validated. Two transactions could each find no row, insert one, and commit. PostgreSQL 15 at `SERIALIZABLE` aborts one,
in each of the twelve cases of `SkipLockedIsolationTest.shortResultPreventsWriteSkew`.

| Option | Why not |
|---|---|
| Validate the scanned range like any other read | Each buyer passes the rows of the others, so all buyers conflict |
| The same, only for a result that ends before its `LIMIT` | The buyer of the last seat conflicts with the buyers whose rows it skipped |
| Also exclude the skipped rows | That buyer still conflicts with each payment in the range, which turns a held seat into a sold one |
| Validate only an empty result | Leaves the skew between two transactions that each count fewer rows than their `LIMIT` |
| Abort only on a cycle, as PostgreSQL does | The sequencer would have to keep the reads of committed transactions |

Those were rejected by reasoning; the third is `buyerOfTheLastSeatConflictsWithNoOtherSale` without the conditions.

**Choice.** When the input ends, `PhantomCheck` scans its ranges again on the candidates' snapshot, and records a digest of only the rows that match the query's conditions and were not skipped.
The sequencer sees an ordinary range. If that has any write, the origin repeats the filtered read, and commits if the digest is the same.
Through a secondary index, it validates the entries and, with the filter, each of their rows.

The filter runs on the origin's workers, so it has a frame without a session. It omits conditions that are volatile, correlated, or read another table, and it counts a row whose evaluation
fails. Both only add conflicts.

**Costs.** A short result scans twice. Its commit needs a refresh if anything in the range was written. A block that takes a short batch of jobs gets `40001` if a producer adds one before
its commit, where PostgreSQL commits; the fourth attempt makes the producers wait. A filled `LIMIT` costs nothing: see [the round trips](streaming-locks.md#round-trips).

An independent tester (a model) ran three workers that hold each batch for 20 ms, beside one producer of about 30 jobs a second, for 15 s. With `LIMIT 10`, 243 attempts got `40001`
and 35 committed a batch; in 0.3.1, none failed and 203 committed. With `LIMIT 1` none failed. PostgreSQL at `SERIALIZABLE` aborted none of one worker's 354 batches, but most attempts of three workers,
which conflict with each other there. Removing the cost needs one of the last two options.

**Limit.** A filled `LIMIT` promises some matching rows, not the first. Validating the range before them would make each buyer conflict with each released hold.
