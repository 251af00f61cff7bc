# One contention policy

The escalation after three losses was [later replaced](retry-locks.md).

## Problem

Contention had eight rules and three counters (refused submissions, failed commits, failed staged attempts), in three layers. None
covered the commonest pattern, `SELECT` a row and then `UPDATE` it to a computed value. The nearest rule locked a contended row when
it was *written*, by which time the client had seen a stale value. With 16 clients, 86% of the attempts failed, at 70 commits/s against 187
with `FOR UPDATE`. That rule also hid the conflict from the counters: it surfaced in a statement, and only commits were counted.

## Options

A result that the client has seen cannot be taken back, so the lock must come before the `SELECT` returns.

| Option | Verdict |
|---|---|
| Lock every row that a block reads | A round trip for each statement, and drivers open a block for every query |
| Shared locks, upgraded at the write | Sixteen readers that all upgrade are a deadlock; fifteen fail again |
| Lock a hot key for every reader in a block | A page that shows the stock would queue with its buyers |
| Lock only for a session that has just failed | Every session fails once for each success, unless it keeps locking |
| **Lock a hot key for the statement whose transactions lost it** | Chosen |

When a refresh finds that a written or locked row has changed, the node notes the row and the statement that first read it. A statement
is its text without literals. An ORM uses one `findById` for display and for update, so each row has a score: three up for a locker that
writes, one down for one that does not.

The rest became the same rule at a wider scope. One count of consecutive losses, kept with the client, turns on read protection, or
relation locks if the attempts were staged. `ContentionPolicy` makes every such decision. A refused commit now always queues for the rows that
it lost; the variant without locks is gone. Protection became incremental, where each statement used to resend the whole read set.

## What a guessed lock must not do

Before, a block that only read could neither fail nor block anyone. Each of these was found by asking what such a block now meets:

| Risk | Answer |
|---|---|
| It moves to a newer snapshot for the lock, and an earlier read has changed | It stays on its snapshot |
| It is a deadlock's victim | It continues without the lock |
| Its client goes idle | A waiter takes the lock after 250 ms |

The last mechanism also bounds requested locks, at 10 s. Ending the idle transaction instead was rejected as a default: a queue worker
holds its row while it works, and harms nobody, because its competitors use `SKIP LOCKED`. Only a real waiter takes a lock away.

## Measurements

`benchmarks/count_exchanges.sh` on a quiet 32-core machine: four nodes, loopback, no TLS, 3 s after 3 s of warm-up, alternating
4cca6a5 and b2a4730. All checks passed.

| Mix, commits/s | Before | After |
|---|---|---|
| `hot-read-update`, 16 clients | 173, 228, 163 | 376, 404, 411 |
| Its failed attempts, warm-up included | 3,837, 4,642, 3,529 | 15, 15, 15, all in the warm-up |
| `hot-lock-update`, 16 clients | 425, 438, 346 | 421, 468, 526 |
| `hot-counter`, 64 clients | 6,706, 7,129, 6,136 | 6,556, 6,977, 7,718 |
| `hot-event`, 256 clients | 27,737, 32,958, 26,930 | 32,486, 34,195, 34,856 |

**The plain `SELECT` ran at 78 to 89% of the rate with `FOR UPDATE`, and misses the target of 100%.** Both send the same requests, and the plain
one always ran first, so compilation may explain some of it. Alternating the two on one cluster, under a load average of 60, gave 132, 129
and 133 against 127, 161 and 134, which settles nothing.

**Most of that gap goes when the order of the runs is balanced.** `benchmarks/pgbench/compare_hot_row.sh` alternates the two on one warm cluster. In 48 runs of 2 s, under a load
average of 30 to 70, the plain `SELECT` averaged 398 commits/s and `FOR UPDATE` 408, with single runs from 245 to 580. Fifteen attempts failed, all in the first round of the warm-up.
After the lock is granted both do the same work, and each commit waits for the previous one's fsync and apply, so equal rates are the most that this design can give.

pgbench, 16 clients on one of three nodes, 6 s, no retries, single runs on a shared machine:

| Transaction | Commits/s | Failed attempts |
|---|---|---|
| `SELECT`, `UPDATE`, first run | 388 | 15, or 0.6%: the first round, before the node has learned |
| The same, prepared | 436 | 0 |
| `SELECT ... FOR UPDATE`, `UPDATE`, prepared | 458 | 0 |
| Transfers among three rows, read in random order | 302 | 29% |

The transfers deadlock, as they would with `FOR UPDATE`: the policy does not know the second row when it locks the first.

## `UPDATE` in a transaction block waits

Learning from conflicts means that somebody must lose first: 7 of 200 overlapping `SET remaining = remaining - 1` failed in Django, where PostgreSQL's default fails none.
`UPDATE`, `DELETE` and `ON CONFLICT DO UPDATE` in a block now lock their rows as `FOR UPDATE` does, and run again if a row has changed. That is a round trip
for each statement, which [hot-rows.md](hot-rows.md#starvation) had rejected. Three cases avoid it:

- The block's first statement sends its locks with the read index.
- A pipelined block locks only if output precedes its `COMMIT`, and then once for all its statements.
- After 32 requests, or for over 1,024 rows, nothing is locked, so a JDBC batch of a thousand updates does not become a thousand round trips.

A block that has already shown its client the old row must still fail, and the learned locks remain for that.

## A migration locks its table

Tables were locked only after three conflicts in one session, and a migration tool connects anew for each attempt: at 50 inserts a second, five attempts of five failed. A schema
change that reads its table inside its transaction now locks that table first, as PostgreSQL does. Online changes still lock nothing.
