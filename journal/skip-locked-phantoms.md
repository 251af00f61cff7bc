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

## An ordered result

Until 0.4.0 a filled `LIMIT` promised some matching rows, not the first, and so [admitted a write skew](bugs/ordered-skip-locked-write-skew.md).
With `ORDER BY`, each batch now validates the rows before its last one. The digest above was replaced for both cases. The other options were
rejected by reasoning.

| Option | Verdict |
|---|---|
| A digest of the matching rows, as before | It needs a second scan in every statement, and fails for a row that stops matching, such as a seat that another buyer has just bought |
| **Only a matching row that differs from the last snapshot is a conflict** | Chosen. It needs no scan unless the snapshot moves |
| Send the prefix as one range | The commit of each skipped row would cause a refresh. The skipped keys are cut out instead |
| Validate the whole scanned range | A queue would refresh for each insert. A scan in the requested order stops at its last entry; after a sort, the filter compares the sort keys |
| Keep [sharing the scan](hot-rows.md#level-throughput) | The omitted part was read at an older snapshot, so a released seat there is never seen. Only an unordered result still shares |

A grant now moves the transaction to a snapshot with the changed candidates' writes. If one of them still matches, the statement runs again, or
gets `40001` after its first fetch.

**Cost.** Two nodes and the generator on three cores, closed loop, 8 s, alternating, without TLS. Other work held the machine's load average at 130 to 210, so
only the ratios mean anything. No run refused a write, and `hot-event` reported no retry to a client.

| Writes a second | 0.4.0 | With validation |
|---|---|---|
| `hot-event`, 64 clients | 1,272; 1,546 | 1,006; 896 |
| `hot-event`, 768 clients | 1,478; 1,469 | 526; 578 |
| `sale`, 64 clients, one run | 2,169 | 2,551 |

**`hot-event` lost about a third with 64 clients, and over 60% with 768.** Each buyer again scans all seats that were sold while it queued, and once
more if its snapshot moves; the shares were not measured. The sale had 4 refused submissions instead of 6. A block that claims the first job of a queue
now gets `40001` if an earlier job is committed meanwhile, where PostgreSQL aborts only on a cycle. A sorted cursor scans its input again for each
fetch once its transaction's snapshot has moved.

On an idle 32-core machine, three local nodes with TLS and 64 closed-loop clients each gave these rates. Each is the median of seven seconds after a
warm-up, in alternating runs without the history check.

| Writes a second | 0.4.0 (2305b3e8) | 86dab23b |
|---|---|---|
| `hot-event` | 20,800; 21,100; 20,600 | 9,200; 9,700; 9,700 |
| `sale` | 42,100; 41,400; 42,200 | 40,600; 42,800; 41,600 |

The causes of that loss, and their remedies, are in [a later entry](skip-locked-latency.md).
