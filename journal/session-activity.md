# Seeing and ending sessions

## Problem

An idle lock holder blocked a row for five minutes, and nothing showed or ended it. The holder, its waiters and the lock table are
usually on three different nodes, and behind a load balancer the operator does not choose a node either.

## Collecting

| Option | Verdict |
|---|---|
| Replicate each session's state as rows | A commit for each statement. |
| Send it to the sequencer with each exchange | Works during a node's pause too, but adds bytes and work to the one loop that limits the cluster. |
| Ask every node when a statement reads the table | Chosen. The bookkeeping was 172 of a node's 31,278 CPU samples under purchases, or 0.5%; the sequencer pays nothing. |

Each node answers with its sessions, and adds the lock table if it leads, so the reader needs no leader lookup and no retry. All
requests run in parallel with one timeout of 2 s. A missing node gives a warning and not an error, because that is when the
operator needs the rest. A signal for such a node is an error, since `false` would claim that the session does not exist.

The sequencer knows only key hashes, so `pg_locks` cannot name a table or a row. PostgreSQL shows a row wait as a wait for the
holder's transaction ID, which needs neither, and keeps the listing proportional to transactions instead of locks. Advisory locks
are reported by their sessions: the stored rows have lease IDs, but no process ID and no waiters.

## Terminating

Closing the socket would be simplest, but the client would not learn why, and could lose the result of a `COMMIT` earlier in its
pipeline. So the statement is canceled, the validated output is sent, and `57P01` follows. A Sync is still processed, because drivers
report a commit only after its answer. The socket is closed after 2 s in any case, for a client that does not read.

## The idle holder

A holder that was idle for 10 s lost its row locks silently. Validation kept every history serializable, but two clients that use
`FOR UPDATE` as a mutex, without changing the row, could both commit.

| Option | Verdict |
|---|---|
| Abort every transaction that is idle for 10 s | Fails a job worker that nobody waits for. |
| The sequencer notifies the holder | The holder's commit can cross the notification. |
| Lock again without waiting | Misses a waiter that has come and gone. |
| Ask the sequencer when the client returns | Chosen. Exact, and one round trip only after 10 s of idleness. |

Idleness began only at ReadyForQuery. asyncpg's `prepare` ends with Flush instead, and a client can also stop reading or stall in a
`COPY`; all of these kept their locks for five minutes. Now every wait for the client counts.

Advisory locks never yield to idleness. Checking that found another gap: after a pause of over 30 s, a session was told that it held
a revoked lock until the next renewal ran, although none of its writes could commit. It now renews first if its lease has expired by
its own clock.

## Vanished clients

The belief that TCP keepalive covered them was wrong for the most likely case, a client that dies while its statement waits. The result
is then unacknowledged, keepalive does not run, and Linux retransmits for about 15 minutes. `TCP_USER_TIMEOUT` bounds that, but also ends
a live client whose window stays full, such as an export into a slow pipe. The node instead reads `TCP_INFO` every 5 s, and closes a
connection with unanswered retransmissions or probes after 50 s without an acknowledgment. An idle and a waiting client then lost their locks
after 52 and 54 s, while a paused export continued. HAProxy offers only the socket option: 50 and 52 s, and the paused export fails.

The JDK's sockets, which connections now use, offer no `TCP_INFO`. The same two counters come from `/proc/self/net/tcp` and `tcp6`, and ten consecutive samples replace the time of the last acknowledgment.
Reading those tables takes 40 ms or more, because the kernel walks its whole hash table, and a sample every 5 s took 4% of an otherwise idle node. A sample now needs a client that has sent nothing for an interval, and whose send queue has not been seen empty since the last write.

## The slow-statement log

It is off by default, as in PostgreSQL, because literals are often emails and tokens. Replacing them would need the tokens of a text
that may have failed to parse, or be 32 MiB long. A statement's time runs until the next one starts or the answer is sent, so the commit
at Sync and the node's retries count toward the statement that the client waited for.
