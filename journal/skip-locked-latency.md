# The speed of a validated, ordered `SKIP LOCKED`

**Problem.** [Validating an ordered result](skip-locked-phantoms.md#an-ordered-result) halved the mix `hot-event`. Three conditions held for any remedy: PostgreSQL could
give each result, only rows that the sequencer reports as locked are exempt, and the commit's check alone decides.

## Where the time went

The expected cause was the loss of the [shared scan](hot-rows.md#level-throughput). That was wrong: in CPU profiles, reading candidates took 7% of the nodes' samples, and 10% in 0.4.0.
Temporary counters showed two other causes.

- **Waits, and the conflicts that they admit.** Buyers also release seats. A release before a buyer's last seat, between its snapshot and its commit, is a true conflict. About 28
  candidates of each request had been bought since the snapshot, and the grant waited until the last of those writes was committed and applied. One hold in five ran again, and its retry locked
  its reads, which delayed the releases.
- **The sequencer's thread.** Each skipped row was cut out of the validated range, so a commit had up to 180 ranges. The sequencer searched them for each write since the snapshot.

## Changes

1. **A row is locked until a client can see its write commit,** as in PostgreSQL. The sequencer releases locks when it appends a commit. It now reports a candidate as locked if its last write follows
   the read index, which includes early replies. The grant then waits for no uncommitted write. **Removed:** it [hid rows that the node itself was moving](bugs/skip-locked-skipped-moved-rows.md).
   Commit `78ff3935` has it.
2. **A write whose results await validation scans the node's own snapshot,** without a read index. Since the whole result is validated, the snapshot's age decides only how often it conflicts. Three cases keep
   the read index. An error can come from a stale candidate, so the statement runs again on a strict snapshot. Advisory locks would outlast a stale run. And a sequencer of 0.4.0 reports changed
   rows as locked, so this waits for `finalize`.
3. **No range is sent between consecutive primary keys,** such as two integers, because no row fits there. Other keys still cost one range each. A list of exempt hashes would cover them too, but needs a new commit format.

## Measurements

Three local nodes with TLS and 64 closed-loop clients each, on an idle 32-core machine. One run switched between the variants every 6 s, and counted the last 4 s; it was repeated three times, alternating with 0.4.0.
The variants have the counters' overhead. Every history check passed. Stolen time was 1 to 17 CPU seconds in each run. Times are means for one committed hold.

| Variant | Writes a second | Attempts | Admission, ms | Lock and refresh, ms | Commit, ms |
|---|---|---|---|---|---|
| 0.4.0 (2305b3e8) | 17,450; 19,001; 17,729 | | | | |
| No change | 8,729; 8,265; 8,033 | 1.20 | 29.2 | 3.9 | 3.4 |
| Only 1 | 11,030; 10,737; 10,975 | 1.12 | 16.2 | 2.6 | 4.7 |
| Only 2 | 10,177; 9,240; 9,498 | 1.17 | 26.3 | 3.9 | 3.1 |
| 1 and 2 | 11,271; 12,344; 11,715 | 1.07 | 14.4 | 2.9 | 5.3 |

These were each added to 1 and 2, and not kept. The first variant of a run was the least warmed up, so differences of 10% mean little.

| Option | Writes a second | Verdict |
|---|---|---|
| Repeat only the statement if the grant shows a new row | 13,680; 12,327; 12,973 | It applies to 1% of the holds at most, so the difference is noise |
| A retry does not lock its reads | 14,706; 12,756; 12,890 | A buyer could starve |
| Twice the spare candidates | 13,437; 11,374; 11,604 | No gain |
| No admission queue | 12,849; 11,710; 11,570 | Conflicts fell to 1%, but a commit took 10 ms. That pointed to the ranges |

A second measurement had changes 2 and 3, and a narrower change 1 that counts only a write made under a lock. That one passed the script of the bug, and was not adopted,
because no independent tester had tried it. Commit `4db7c88c` has it.
Stolen time was 112, 164 and 17 CPU seconds in the three runs, and 11, 118 and 89 in those of 0.4.0, so only the variants within one run are comparable.

| Variant, in the order of a run | Writes a second | Ranges for a hold | Admission, ms |
|---|---|---|---|
| 1, 2 and 3 | 13,284; 11,576; 14,795 | 6 | 12.7 |
| Without 3 | 12,642; 9,995; 14,556 | 85 | 13.4 |
| 1, 2 and 3, and an admission limit of 32 | 17,338; 12,734; 19,478 | 5 | 0 |
| 1, 2 and 3 again | 9,257; 11,543; 14,575 | 6 | 13.7 |
| 0.4.0, in separate runs | 17,733; 13,269; 12,833 | | |

The gain of change 3 is within the noise at the default limit. **What remains is the admission queue,** whose limit follows the processor count, which a small `--memory` caps. A limit of 32
gained 10% to 32%. It was not measured with more clients or on few processors, where the limit prevents a collapse, so the default is unchanged.

**The present code, with only changes 2 and 3, has 0.56 of 0.4.0's rate:** 20,049, 19,226 and 18,312 writes a second at `fed15ab3`, against 34,814, 34,098 and 31,423, with a p99 of 26 to 29 ms against 13 to 14.
[These alternating runs](figures-0.4.1.md#the-mixes) used another VM and `--memory 4GiB`, and followed 28 s of `sale`, so only their ratio is comparable with the tables above.

Two options were rejected by reasoning. Exempting a row that is only written during the statement, or one that an uncommitted write makes match, admits write skews that PostgreSQL aborts.
Forwarding the changed rows' values would save the refresh, which took only 0.5 ms.

**Tests.** `LockingTest.candidateIsNotLockedAfterAnEarlyReplyToItsWrite`, `SkipLockedLaggingNodeTest`, `NewRowReadTest`, and
`SkipLockedIsolationTest.newRowBetweenTwoSkippedRowsConflicts`.
