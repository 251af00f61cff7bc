# A staged write ignored row locks

Found by an independent tester (a model).

**How it showed.** One client held a row `FOR UPDATE`. Another's `UPDATE` of 12 MB committed over that row at once, and the holder got `40001`,
on six of six attempts if each met such an update. The history stayed serializable.

**Cause.** The sequencer compares locks and protected reads with a commit's written keys. A publication writes only the stage directory, and its chunks have other keys and bypass locks.

**Fix.**

- The publication lists the hashes of its first 262,144 staged keys (2 MiB). The sequencer checks them in the step that logs it, so there is no window.
  It queues like any commit, with deadlock detection, cancellation and `lock_timeout`, and locks only the contended keys unless a deadlock has restarted it.
- A transaction with more keys first scans its stages, and waits for them in batches of at most 32,768 hashes. The scan ends as soon as no other transaction holds any lock.
- A protected range is compared with the bounding range of each stage. That can match without a common key, so a publication waits for such ranges at most eight times.
- A refused publication holds the directory's lock, which a holder needs to discard the stage. It therefore releases that lock, and its read protection, before it waits for a row.
- On a link of 32 KiB/s, the list made every publication arrive after the next heartbeat had changed the directory. After four refusals that each took 2.5 s, the list is sent
  ahead, and omitted from then on if that took as long. Sending it ahead of every submission failed: each was still stale.

If the holder then writes the row, the large transaction gets `40001`, or is retried in autocommit, as for any concurrent write.

**What remains.**

| Case | Why |
|---|---|
| An unlisted key is locked after the commit has checked its batch | The sequencer would need all staged keys. The same holds for all keys once the list is omitted. |
| The transaction has locked its tables, as a fourth attempt does | [Fixed later](../lock-validation.md): the table lock waits for row locks before its grant. |
| A ninth successive wait for protected ranges | Unrelated readers could otherwise starve a load. No test shows this case. |

**Rejected, and not built.** A Bloom filter of bounded size saturates, and a false match waits for an unrelated lock, however long that is held.
Validating the locks that were granted since the check needs a lookup by hash, and stages are sorted by key; during each scan a sale takes thousands of new locks.
Suspending grants during the scan stops the sale.

**Cost.** Up to 2 MiB for each staged transaction, on its origin and in each submission of its commit. One byte in every other commit, and one new operation in the peer protocol.
`COPY` of 2,000,000 rows (220 MB) into a table in which 32 clients locked and updated other rows, at 1,100 to 2,800 transactions a second; three nodes with `--memory 1GiB` on one machine with a load average of 20 to 65; alternating runs:

| Version | `COPY` | `COMMIT` | The sale's slowest second |
|---|---|---|---|
| Before | 62.6, 34.2 s | 0.3, 0.1 s | 368, 708 transactions |
| After | 27.3, 35.5 s | 3.9, 3.8 s | 914, 709 transactions |

**Test.** `StagedLockingTest`. It has an expected failure for the first remaining case.
