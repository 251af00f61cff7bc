# A locking cursor returned rows that its transaction had changed

**Found by.** An independent tester (a model). 0.3.0 has it too.

**How it showed.** A transaction fetched a free seat from a `FOR UPDATE` or `FOR SHARE` cursor, and sold it with the next one. The next fetch returned that second seat as free. PostgreSQL skips it.

**Cause.** A locking query buffers its rows when it starts, and nothing checked them again.

**First fix.** Each buffered row got its keys and a digest of the transaction's write of each, and a fetch skipped a row whose digests differed. Testers found its faults:

- It took about 150 bytes for each row, so 1,000,000 rows got `53200` at `--memory 2GiB`.
- Each fetch of a replacement ran the query again: 22.6 s for 2,000 single fetches.
- A cursor with a `LIMIT` released its savepoint so that writes could be staged, and then got `54000` for any changed row, even below the `LIMIT`.
- A volatile order gave too few replacements, and a second write of the same value was not detected.
- Above a sort, join, aggregate or set operation the old row was still returned.

**Fix, in part.** The query still locks and buffers its rows at its start. `LockedRowTracker` records which rows of the locking operators each output row has consumed, and a fetch checks those.
If one has changed, and skipping its output row is not enough, the query is resumed once: `LockedScan` replays the recorded rows, and the operators above it compute the rest as it is fetched.
It locks all missing rows of a `LIMIT` together. `random()` has the same seed in both runs.

`LaterWrites` detects a write by its position after the cursor's savepoint, or without that savepoint through `Transaction.watchWrites`.
Before a cursor with a `LIMIT` releases the savepoint, it reads up to 1,024 spare rows or 1 MiB.

**Open, and the attempts.**

| Case | Attempt | Why it failed |
|---|---|---|
| `setval`, `set_config` or advisory locks: the query is not resumed | Resume it anyway | `pg_try_advisory_lock` took its locks twice, so one unlock did not release them |
| Another volatile call above the locks, after the first fetch | Replay it anyway | A condition chose other rows in the replay, so the cursor continued at another position |
| A join or set operation consumes over 16 MiB, after the first fetch | Record without a limit | An aggregate over 10,000,000 rows of `FOR SHARE`, which otherwise needs no memory, got `53200` |
| A locking subquery inside a locking query, which reads its input in batches | [Lock rows as they are fetched](locks-of-unfetched-rows.md) | Plain cursors got `40001` |

Two errors remain. Without its savepoint, a cursor gets `54000` if its spare rows run out, or if its plan has more than conditions and limits above the locks.
A cursor with `ORDER BY` gets `40001` if a volatile condition excludes its last recorded row, because that row marks where the replacements begin.

**Cost.** About 40 bytes of query memory for each row, and the selected columns too under a `LIMIT`, in a subquery, or after a write that follows the Bind. `FOR UPDATE` now releases each locked row as it buffers it, which offsets that.
A resumed query with `nextval` leaves a gap in the sequence. `ROLLBACK TO` keeps the row locks while a cursor that has locked replacements after that savepoint has not reached its end.
Spare rows count as read, except under `SKIP LOCKED`. A cursor over more than 250,000 rows that its transaction wrote earlier keeps its savepoint.

**Check on real processes.** Random sequences of writes, fetches and rollbacks over 30 query shapes, through cursors and portals, gave the rows of PostgreSQL 15.
The exception is a select list that fails on a skipped or unfetched row, for which only PostgreSQL raises the error. The 2,000 fetches take 0.2 s.
`FOR SHARE` over 1,000,000 rows fits at `--memory 2GiB`; `FOR UPDATE` reaches the [limit on row locks](../../docs/transactions.md#limits) first.

**Tests.** In `PortalTest`: `lockingCursorSkipsRowsThatItsTransactionChangedLater`, `changedRowsCountForNeitherLimitNorOffset`, `portalLocksTheRowThatReplacesAChangedOne`, `lockingCursorDoesNotCountADeletedRow`,
`enclosingQuerySkipsARowThatWasDeletedBetweenFetches`, `lockingCursorReplacesAllChangedRowsUnderAVolatileOrder`, `lockingCursorSkipsARowAfterASecondWriteOfItsValue`,
`singleFetchesShareOneSearchForReplacementsAndKeepItsLocks` and `lockingCursorNeedsNoMoreMemoryThanItsLockedAndBufferedRows`.
`MemoryLimitTest.stagesLargeTransactionBesideLockingCursorsWithALimit` and `StagingTest.watchDetectsRewrittenValuesAcrossStagingAndRollback`.
Expected failures: `PortalTest.someLockingCursorsStillCountADeletedRow` and `replacementStillFailsIfAVolatileConditionExcludesTheLastRow`, and `MemoryLimitTest.lockingCursorWithoutItsSavepointReplacesOnlyItsSpareRows`.
