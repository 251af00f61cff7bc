# A cutover that does not depend on the data's size

## Problem

A cutover must compare every row, lose no acknowledged write, and stop writes for under 10 s. Reading 2 TB takes hours.

## Decisions

These are those of 0.4.0. [The state machine](cutover-state-machine.md) and [the proof of equality](cutover-equality.md) have replaced some.

| Question | Options | Choice |
|---|---|---|
| When to compare | In the pause; after it; before it, at another barrier | Before. PostgreSQL exports a snapshot, the subscription stops at its LSN until Turnstile's snapshot is open, and no writer notices. The changes after it are not compared, but a missing or duplicate row stops the subscription. PostgreSQL's subscriber cannot stop at an LSN, so the way back compares the pause's snapshots afterwards. |
| How to compare | A merge by key; a sum of hashes | 65,536 sums for each table, which need no common collation and no key. A second pass prints rows of the buckets that differ. One table is one stream on each side. |
| Stopping PostgreSQL's writes | `default_transaction_read_only`; `REVOKE`; a lock that the command holds; triggers | Statement triggers. A session can override the setting, an owner the privileges, and the lock ends with the command. Creating a trigger waits for the table's writers, so it is the barrier too, and the reverse stream does not fire it. |
| Stopping Turnstile's | `CHECK (false) NOT VALID`; a flag | `READ ONLY` in the table's entry. The check would allow `DELETE`. |
| What `check` knows | A list of unsupported features; a replay | The replay of `pg_dump` in a transaction, which cannot become outdated. A refused table is tried again column by column. |

One transaction decides each direction, and the abandonment conflicts with it. A command that is killed can therefore leave both sides closed, but never both open.

## Wrong guesses

- The first state test was "some table is read-only". An operator's own `READ ONLY` after the cutover would then have reopened PostgreSQL. Now all tables are read-only before the fence closes, and one writable table behind a closed fence means decided.
- The first pauses under the shop took 4.3 and 3.9 s, against 0.4 s on the way back. PostgreSQL waits for the shop's slow writers, which take up to 2 s, whereas Turnstile fails them with `40001`. It also cancels an autovacuum only after `deadlock_timeout`, for each table, so the fence lowers that. The pauses then took 3.1 s for 161 MB and 2.8 s for 994 MB, in single runs.

**Tests.** `MigrateCommandTest`, `MigrationFaultTest`.

## An independent test

A model that had not written the code put a proxy between the command and both servers. At a chosen statement it killed the command, the
sequencer, or the node with the subscription or slot; sometimes all nodes or PostgreSQL. Five writers chose a side at random, and recorded
their acknowledgements. After each move to three nodes and back, it checked for missing, extra and repeated rows, repeated sequence values,
and leftover slots.

| Tried | Result |
|---|---|
| Each of the three kills at each of the 31 steps of `cutover --reverse` and the 22 of `--back`: 231 faults in 92 round trips | All passed. |
| In 8 of them, kills during the copy and a backlog, under key changes, large values, truncations and a table without a key | All rows were equal. |
| 21 rounds of 40 s with three `COPY` clients and kills of one or all nodes; violated keys and constraints, and conflicting writers | Each load was whole or absent as its client was told, and `verify` passed. |
| Reading the code | [A false report of success](bugs/cutover-after-interrupted-return.md), and [repeated values of `nextval`](bugs/migration-nextval.md) |

One further run reported extra rows. The writers of an earlier run were still connected, and the sums agreed once they had stopped.

## Measurements

`benchmarks/migration.py` moves the shop from PostgreSQL 15. These are single runs, with one node, both servers and the load on 8 cores of a busy AMD EPYC machine.

| Tables | `start`; `pg_dump \| psql` | Tail; PostgreSQL's subscriber, in rows/s | Pause under 2,000 txn/s; on the way back |
|---|---|---|---|
| 161 MB | 4.9 s; 2.2 s | 110,000; 94,000 | 3.1 s; 0.6 s |
| 994 MB | 20.6 s; 13.8 s | 96,000; 74,000 | 2.8 s; 0.3 s |

The pause includes the shop's slow transactions of up to 2 s. A node with `--memory 768MiB` applies a transaction of 600 MB.
