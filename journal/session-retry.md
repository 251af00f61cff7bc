# Autocommit writes without a read index, and retries inside the node

## Problem

A strict snapshot costs a round trip to the sequencer, and the commit costs another. The one-statement purchase is the
hot path, and its commit validates its reads anyway, so it can start from the node's local snapshot. But then nothing
that it read may reach the client before validation: no row, no row count of zero, no duplicate-key or undefined-table
error. And an autocommit client does not expect `40001`.

The extended protocol makes this hard. A statement is Parse, Bind, Describe, Execute and Sync; Parse already reads the
catalog; and at Execute the server does not know whether Sync, Flush or another statement follows.

## Options

1. **Always take a strict snapshot.** Correct and simple; measured below.
2. **Look ahead for "one Execute, then Sync", and run that in a retry loop.** The first plan, not built. The result
   would depend on TCP segment boundaries; Parse would need a snapshot of its own, either strict (a round trip for
   node-postgres and `pgbench -M extended`) or stale; and batches would need a second mechanism.
3. **Validate when output is about to be sent (chosen).** Each message is a step, and the steps since the session was
   idle are kept. Output stays in a buffer. Any flush, error, `BEGIN`, `ROLLBACK` or streaming query first moves the
   transaction to a strict snapshot, which validates its reads. After a conflict the buffer is truncated and the steps
   run again. In the usual case the commit at Sync comes first, and no read index is requested. The same code retries
   batches and pipelined `BEGIN ... COMMIT`. If validation is impossible (cancel, unknown outcome), the buffered output is
   dropped and only the error is sent.

## Measurement

Three nodes on one 32-core machine with a load average near 55 from other work, so compare only within a pair. Eight
pgbench clients on one node, `UPDATE ... WHERE id = :id RETURNING n` over 100,000 rows, alternating 5 s runs:

| Snapshot | Mean latency, ms | txn/s |
|---|---|---|
| Local, validated at commit | 6.5, 5.3, 5.7 | 1,226, 1,514, 1,392 |
| Strict | 8.4, 8.8, 10.4 | 951, 911, 769 |

In an earlier series the switch had not been compiled in, so both sides ran the same code. They differed by up to 22%,
which is the noise here.

## What was wrong at first

- The step list was reset when the session became idle. `COMMIT AND CHAIN` never is idle between two steps, so a
  conflict in the second transaction would have repeated the first, committed one. Found by reading; `RetryTest` shows
  the double increment when the fix is removed.
- After a Flush the steps cannot be repeated, yet a following write still took the local snapshot, and a stale read
  became a needless `40001`. The local snapshot is now used only while a retry is possible.
- A large row kept its memory reservation across retries, and the second attempt failed with `53200`.

`RetryTest` freezes a replica's local snapshot. With the validation calls and the `AND CHAIN` fix removed, four of its
tests fail.

## Prepared statements whose reply is dropped

Dropping unvalidated output also undid its Parse messages. That is consistent with what the client received, but in a pipeline psycopg records a statement as prepared
when it sends it, and got `26000` ever after one `lock_timeout`. Simply keeping the statement would give `42P05` to a driver that waits for the reply and prepares the name again.
Sending the replies up to the first Execute would not cover a second statement of the pipeline. Such a statement now stays, and a Parse may replace it once.
