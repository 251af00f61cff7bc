# The change feed

## Problem

Nothing could follow the database. The consumers that users have speak PostgreSQL's logical replication, where a slot belongs to one server. Here any node can die during a sale.

## Decisions

| Question | Options | Choice |
|---|---|---|
| LSNs | Byte offsets; the position; the position and an index | `position << 18`, plus an index. Offsets differ between nodes, and Debezium skips rows that share an LSN. A staged row has the LSN of its chunk, before the commit, as in PostgreSQL, so 18 bits suffice for any transaction. The other 45 last 28 years at 40,000 txn/s. |
| Slots | Rows; [retention slots](retention-slots.md) | Retention slots, with a confirmed position beside the cursor. The cursor stays before the oldest open chunk. `Acquire` would recreate a dropped slot and could move one back, so feeds have `TakeOver` and `Confirm`. |
| Who owns a slot | A lease; ask the nodes | Ask, and fence by the epoch. A lease would make each failover wait for its expiry. An owner that does not answer can keep sending, but cannot confirm. |
| A new slot beside a large transaction | Search the log for its first chunk; wait | Wait, as PostgreSQL does. Small transactions have nothing in the log before their commit. |
| Exported snapshots | On the exporting node; a barrier | A barrier, which all nodes keep for 2 minutes. Debezium imports on a second connection, and a load balancer sends that to another node. |
| After `recover` | Lost if the cursor is in doubt, as for archives; always lost | Always. An archive compares hashes. A consumer has only an LSN, and may have received discarded commits beyond its confirmed position. |
| A start before the confirmed position | Replay; continue from the confirmed position | Continue, as PostgreSQL does. Its subscriber confirms the changes that it skips during a table's copy without moving its origin, so a replay would apply them twice. A consumer that confirms what it has not stored therefore loses it. |
| A dropped publication | Check periodically; find it in the log | In the log. Between two checks, keepalives would let the consumer confirm changes that were never logged. |
| The pin | That of a peer; its own kind | Its own. A peer's pin makes a lagging voter wait longer for a damaged entry, and so could delay writes. |

## Failures on the way

- **The subscriber's slot fell 30 s behind at 300 txn/s.** The first guess was a slow apply, but its rows were current. It sends feedback after every burst, and the sender read one TLS record every 50 ms. The test with three consumers took 83 to 176 s before, and 25 s after.
- **Eight consumers of one 15 MB `bytea` killed a node with 768 MiB.** Each held the batch, the value, its hex text twice and a doubled buffer. Slots now reserve a batch's memory first, and send large values in pieces. The query pool could not serve: on a small node one such batch exceeds it, and the slot would never pass that row.
- **Debezium once ended with deleted rows.** After its kill it had found no offsets, and had taken a second snapshot, which has no deletions. The probable cause is that it rewrites its offset file in place. The test now starts its copy again at each snapshot.

## Speed

The sender is one thread: read, verify, decompress, decode, format, encrypt. For 2.4 million rows of the sale it took 3.55 to 3.94 s of processor time with Netty's buffer, whose checks were a quarter of the profile,
and 3.12 to 3.33 s with `BinaryWriter` (three runs each, not alternated, on a busy machine). That is 1.3 µs a row, so the sale's 160,000 rows/s take a fifth of a core. The rest of the profile is flat: text for numbers and strings.
The consumers cost as much: 1.2 µs a row for `pg_recvlogical`, and about 2.5 for pgjdbc with its start. Formatting on several threads was therefore not tried.

One run of `benchmarks/change_feed.py turnstile` at `cbc88bef` on an idle 32-core machine carried 40,039 txn/s, or 142,600 rows/s, with a lag of 2.4 ms in the median, 9.4 ms at p99 and 30 ms at most. It read a backlog at 906,000 and 908,000 rows/s.

## Limits

- If a node dies within a second or so of a confirmation, while a PostgreSQL subscriber has applied nothing since a table's copy ended, it can receive changes that the copy had. PostgreSQL has the same window after a crash.
- `node remove` does not check whether that node has the last copy of a slot's log. The slot is then lost, with its error.

## Beside PostgreSQL

`benchmarks/change_feed.py turnstile` (or `postgres`) follows the sale with pgjdbc, and then reads the same changes twice as a backlog. These figures are from one run each,
with one node, the writers and the consumer on 8 cores of a busy AMD EPYC machine. The writers limited the live rate.

| Publisher | Live | Maximum lag | Backlog |
|---|---|---|---|
| Turnstile, with TLS | 95,000 rows/s; 21,000 of the offered 40,000 txn/s | 0.88 s | 693,000 to 727,000 rows/s |
| PostgreSQL 15, without TLS | 43,000 rows/s; 11,700 of the offered 12,000 txn/s | 0.16 s | 62,000 to 70,000 rows/s; up to 104,000 in an earlier run |
