# One streaming operator for row locks

**Problem.** A lock answered only "changed or not", and "changed" restarted the statement. To stay restartable, every statement with an effect was
computed before its first row. A cursor must look lazy, so eleven classes recorded that run and replayed it: with a seeded `random()`, captured settings and spare rows.
There were four ways to lock. Twelve known issues came from this. In the worst, a cursor returned as free a seat that its transaction had sold.

**The wrong reference.** Real laziness [had been rejected](bugs/locks-of-unfetched-rows.md) because a later fetch got `40001` "where PostgreSQL returns all rows".
That was PostgreSQL at `READ COMMITTED`. At `SERIALIZABLE`, which Turnstile promises, PostgreSQL 15 also gives `40001`. The differential tests now run at that level.

## Design

| Concept | Replaces |
|---|---|
| `RowCursor.advance(demand)`: the rows that the consumer will certainly take. `LockRows` locks them in one request | `LockBound`, the incremental cursor, `LockOnFetchResult`, `LockedScan` |
| `CommandView`: the writes before a command. A row with a later write is skipped when it is due | A transaction-wide mode that hid writes, write watches, the statement's buffer of pending writes, `WriteBoundary` |
| A step for each Execute or `FETCH`. The first can restart; a later one refreshes its reads, or fails with `40001` | `LockedRowTracker`, `RecheckedResult` |
| `StepRunner` around each step: it undoes advisory locks after a conflict, and moves the snapshot after a grant | Computing all rows with session effects at once. Its absence had sunk [an earlier attempt](bugs/advisory-locks-of-unread-rows.md) |
| A row lock belongs to the savepoint of its fetch, as in PostgreSQL | Keeping all of a savepoint's locks beside a portal |

`sql` lost 3,705 lines and gained 1,629, including [the check for phantoms](skip-locked-phantoms.md).

## Options

- **One row for each request** (a spike of 69 lines) fixed 13 expected failures, but costs a round trip for each row.
- **Strict demand, without read-ahead.** A join passes a demand of 1, so 10,000 rows under a `LIMIT` would take 10,000 round trips. Not built. A step therefore locks ahead by 1/16 of the
  rows that it has read beyond its first demand. The next step locks those rows again, which is free unless `ROLLBACK TO` has released them.
- **The spike's trap.** It checked an unvalidated `SKIP LOCKED` candidate against the transaction's present snapshot. If that had moved since the read, it returned a stale row.
  A digest of each candidate, as before, needs the row even in an index-only scan. Instead `PinnedView` keeps one snapshot for all candidates, and the lock request names its position.
- **A wrong guess about that position.** The sequencer remembers about three seconds of peak writes. The first version assumed that it reports every row of an older snapshot as changed.
  It reports none, so a slow cursor whose transaction had moved its snapshot returned a stale row again. `PinnedView.trackKey` now compares a granted row on both snapshots if they differ.
  A new sequencer has forgotten every write: under failovers, an independent tester (a model) saw the first version sell one of 27,953 seats twice, in the first commits of a term.
- **A sort below the lock.** Skipped rows need replacements, but an unbounded sort gives `53200` for `ORDER BY ... LIMIT 1 FOR UPDATE` on a large table. The sort keeps its bound,
  and runs again with a larger one when asked for more; it fails with `40001` unless the rows that it has returned are the same. A volatile input is sorted whole if rows can be skipped.
- **Releasing an advisory lock only when a later statement waits** would keep the node's retry after `pg_advisory_unlock`. It needs a hook in every wait, including the commit's. Not built:
  the unlock takes effect at once, as it already did in a block. A retry after a release inherits no row locks, which avoids [the deadlock](bugs/late-advisory-release.md) of the first version.

## Costs

- A cursor pays a round trip for each fetch. A later fetch gets `40001` where the other writer used to wait. After three losses, the first fetch reads and protects all candidates.
- A cursor that sorts has read all its rows, so a change to an unfetched one fails a transaction that writes. PostgreSQL commits there.
- A cursor with effects cannot be buffered, so it counts as a savepoint until its last row. 200 open locking cursors between 100 MB of writes used to commit, and now get `54000`.
- A sorted portal evaluates its select list at each fetch. [PostgreSQL does so only under `DECLARE`](bugs/sorted-portal-repeats-subquery.md); imitating that was given up.

## Round trips

`benchmarks/count_exchanges.sh`, three nodes, 8 clients for each node, three runs of each version on a shared machine. Requests for one commit, lowest and highest:

| Mix | Locks, 0.3.1 | Locks, now | Read indexes, 0.3.1 | Read indexes, now | Commits, both |
|---|---|---|---|---|---|
| `sale` | 0.085-0.087 | 0.082-0.089 | 0.069-0.071 | 0.068-0.071 | 1.000 |
| `interactive` | 2.254-2.273 | 2.263-2.276 | 1.001-1.007 | 1.001-1.007 | 1.000 |
| `hot-event`, two runs | 0.533-0.534 | 0.526-0.535 | 0.501-0.504 | 0.501-0.502 | 1.002-1.003 |
| `hot-event`, 64 clients, one run | 0.610 | 0.606 | 0.503 | 0.503 | 1.017-1.018 |

Each version gave its clients two errors `40001` in over 300,000 commits.

## Tests on the real transaction

The SQL tests ran on a second implementation of `Transaction` with 737 lines, whose commits ignored locks and whose rollbacks kept them. They now run on the production origin and sequencer
in one process; a proxy counts calls and injects faults. That found no bug in the product. It hung two tests whose writer had passed a table lock, and one staleness test had read
an older snapshot after a newer one, which no node does. Tests that had counted release requests now ask a second session which rows are free.
