# Threads and memory of SQL connections

The thread for each connection, its permits and its monitor have since given way to [a scheduler](statement-scheduler.md).

## Problem

Statements block on read indexes, locks and commits, so they cannot run on Netty's event loop. A node holds up to 2,000
connections, many idle inside a transaction, on four cores and a heap of a few hundred MiB.

## The first design: virtual threads

The protocol's own cost, as the node's CPU time per prepared `SHOW timezone`: 64 pgbench clients, no TLS, the JVM told
that it has four processors, three alternating runs on a machine with a load average near 55.

| Where messages run | CPU per query, µs | Queries/s |
|---|---|---|
| A new virtual thread whenever input arrives (chosen) | 24, 33, 29 | 75,000, 48,000, 62,000 |
| A cached pool of platform threads | 59, 47, 72 | 32,000, 42,000, 28,000 |
| On the event loop; a lower bound, as nothing may block there | 21, 22, 17 | 59,000, 63,000, 77,000 |

Two thirds of the cost is the socket and Netty. Rewriting the executor as callbacks could save about 9 µs a query, which
is 0.03 cores at a node's share of 40,000 txn/s. With 2,000 connections idle in a transaction, the node had no virtual
thread and no more platform threads, and its live heap grew by 5.6 KB a connection.

Virtual threads are not preempted, so a statement yields after each slice of 2 ms.

## Statements on the event loop

Those 9 us were measured on a saturated machine, where no thread sleeps. With few clients each handoff wakes a core, and a query had two more than in PostgreSQL.

| Option | Verdict |
|---|---|
| Rewrite the executor as callbacks | Too large |
| The virtual thread writes to the socket itself | Removes one of the two; Netty's TLS handler and its closing of descriptors are not thread-safe |
| A platform thread for each connection | Twice the CPU, above |
| Every statement on an event loop, one loop for each core | A disk read or a long statement stalls the loop's other connections |
| **The virtual thread is mounted on its event loop while that is cheap** | Chosen. Blocking code stays as it is |

The JDK has no public way to give a virtual thread a scheduler. The code uses the constructor that the JDK's own tests use, and falls back to ordinary virtual
threads if a later JDK lacks it. Three rules keep a loop responsive:

- **A budget.** A loop gives statements half of its time, at most 200 us ahead. Time beyond 0.5 ms in one run costs fifty times as much, so a node that reads from its disk,
  or whose threads are preempted, works almost as before. On a machine with a load average of 100, under a quarter of the statements' time was on the loops.
- **Long work leaves first:** planning, more than 8 KiB of input, a value of 16 KiB, or a slice of 2 ms. My first version had only the slice, and a
  `position()` of two long strings then ran for 72 s without any check. It would have stopped all connections of its loop.
- **Only a start and a wait for a future resume on the loop.** A thread that is next in line for a lock would deadlock there, if the loop waited for the same lock.

What remains is that the first slow disk reads delay the loop's other connections, for up to 64 rows.

[Strict reads](strict-reads.md) gained about 15%, and one client's interactive purchases went from 307 and 488 a second to 404 and 572. In the sale, with six nodes
of four reserved cores each, TLS and 64 writers on each, the setting alternated every 4 s. The budget then allowed 2 ms ahead.

| Load | Loops | CPU of all nodes for a transaction, us: carriers | Event loop | Median latency, ms: carriers | Event loop |
|---|---|---|---|---|---|
| 20,000 txn/s | 1 | 581, 591 | 527, 457 | 2.67, 2.53 | 2.37, 2.40 |
| | 2 | 565, 552 | 529, 548 | 2.67, 2.50 | 2.60, 2.47 |
| Closed loop | 1 | 305, 235 | 263, 221 | 6.93, 5.87 | 6.30, 5.43 |
| | 2 | 244, 219 | 215, 236 | 4.87, 4.73 | 4.57, 4.63 |

Seven of eight pairs gain, by 1 to 23% of CPU. The closed loop was still warming up, from 50,000 to 77,000 txn/s, and the event loop always ran second, so its rows overstate the gain.

## A platform thread for each connection

Both designs assumed that a statement blocks only on futures. RocksDB reads the disk in native code, which keeps its carrier. With reads of 1 ms and 1,200 lookups a second on four processors,
`SELECT 1` took 40 ms instead of 0.9. The second design also needed a JDK-internal constructor.

The sale in a closed loop: twelve nodes with TLS and `--memory 2GiB`, 64 writers each, on an idle 32-core machine. Each figure is one run's window of 4 s, after a minute of load, in us of all nodes' CPU
for a transaction. The runs alternated.

| Design | Connection threads | `peer-commit` | All | Context switches | txn/s |
|---|---|---|---|---|---|
| Virtual threads on the event loops, four carriers (daa5eab) | 160, 147 | 35, 34 | 360, 340 | 0.8, 0.7 | 57,900, 62,900 |
| Event loops that hand off to 64 carriers | 250 | 38 | 442 | 3.0 | 55,100 |
| A virtual thread with blocking socket I/O for each connection, 64 carriers (851992eb) | 229 | 31 | 393 | 2.7 | 57,700 |
| **A platform thread with blocking socket I/O for each connection** | 201, 198 | 45, 46 | 393, 381 | 2.3, 2.3 | 57,300, 59,100 |

The last is the cheapest that tolerates disk reads, and the only one that preempts a long expression. `SELECT 1` beside those lookups now takes 1.0 ms. It has no queue, no handoff and no rule about
where code may run. A connection costs 93 KiB more resident memory.

**It costs the cached sale 10% more CPU here, and 22% below; I had expected it to save some.** It needs the fewest system calls that a blocking thread can make: a read, a wait for the commit and a write. But each of its two wake-ups
lands on a core that last ran something else, whereas an event loop handles several transactions in a row. The profile is flat, with no Java method above 1.3%, which fits cache and TLB misses.
So does this, measured in the same runs by changing the running threads:

| Connection threads | Their CPU, us |
|---|---|
| Nice 5, as shipped | 201, 198 |
| Nice 0 (earlier in the run, when nice 5 took 222, 203) | 214, 196 |
| `SCHED_BATCH` | 202, 191 |
| Confined to two cores for each node | 177, 179 |

A node cannot know which cores are its own, so none of these is used. Where a connection's time goes, in a profile on a loaded machine:

| Part | Share |
|---|---|
| Execution, besides the store | 20% |
| Reads in the store, two thirds of them point reads in RocksDB | 18% |
| Begin; Bind; building and submitting the commit | 3%; 3%; 5% |
| Sleeping and waking for the commit and for locks | 10% |
| The socket's read, with its sleep; its write | 10%; 11% |
| TLS | 10% |
| The rest of the protocol and session | 10% |

A quarter of the TLS share was Netty allocating native buffers to copy heap buffers into, so small records now stay in native buffers of the connection.

That gain was not measured alone, and does not show in the final comparison, which also includes all other changes up to 78b9e2da. It ran `benchmarks/transaction_cpu.py --warmup-seconds 42 --seconds 18`
alternately on the idle machine. The host withheld processors in the first pair, and in the second run of daa5eab.

| | daa5eab | 78b9e2da |
|---|---|---|
| CPU for a transaction, us | 360, 343, 313 | 480, 420, 398 |
| Of that, connections | 163, 158, 147 | 239, 213, 203 |
| Of that, `peer-commit`, which wakes them | 36, 35, 32 | 70, 59, 56 |
| txn/s | 56,300, 60,500, 67,300 | 42,200, 55,300, 57,800 |
| p99, ms | 38, 31, 28 | 58, 54, 52 |
| One node with `--memory 4GiB` and 1,950 writers, one unchecked run: us; txn/s | 124; 78,800 | 285; 34,700 |

**The goal of half of daa5eab's CPU is missed, and cached loads have regressed.** Connection threads wait 3.6 to 4.3 ms of each transaction for a core. With 1,950 writers the event loops make 0.15 context
switches for a transaction and these threads 2.7, and the collector takes 35 us, presumably to scan their stacks. Event loops for statements that hit the cache, with threads for the others, are the next design to try.

Two designs that would save a wake-up were not built:

- **A leader thread runs statements inline, and hands its sockets to another thread before it blocks.** It needs a watchdog or a hook for native reads, and once most statements read the disk it pays a handoff for each.
- **The commit thread sends a prepared reply, while the connection's thread already waits for the next query.** That trades a wake-up for a write on the thread that every commit needs, and a conflict would have to interrupt a blocked read.

### What the event loop did implicitly

| Duty | Now |
|---|---|
| Notice a disconnect during a statement | Every 100 ms, a monitor thread reads ahead on the sockets of statements that are still running |
| Wake an idle connection to end it | `shutdownInput` |
| Limit the runnable threads | 16 permits for each processor, for a statement's first 5 ms. The monitor revokes the permit of one that hangs. Longer statements are paced by their runnable time, which excludes disk waits |

The permits were first a fair `Semaphore`. It wakes a waiter only after the previous one has run, so its rate is the inverse of the scheduling delay. On a loaded machine, 1,990 connections inserted
7,800 rows a second where 64 inserted 18,000. A transfer queue passes each permit directly, and both then gave 10,300 (single runs, the second at a higher load average).
Beside 1,980 connections that each ran a short computation in a loop, an insert took 14 ms, against 75 ms on the event loops.

The monitor first took the end of input that `shutdownInput` causes for a disconnect, so a terminated session sometimes got no error message.
An index build's threads share their statement's context, so two of them could each take a permit and return only one. Found by reading; only the session's own thread now takes one.

## Where a node's time went in the first design

A profile of a voter at 3,300 of its own txn/s, with TLS, on a loaded machine, before that change:

| Threads | Share | Largest parts |
|---|---|---|
| Carriers | 31% | Execution 15%, half of it point reads in the store |
| SQL sockets | 17% | `send` 7%, TLS 4% |
| Log and commit sockets | 27% | System calls and wake-ups |
| Log writer | 10% | fsync 6% |
| Apply, flush, compaction | 10% | |

Context switches alone were over 9%, and no Java method of SQL or transactions was above 0.6%. One defect showed: the socket thread started a virtual thread while it held the queue's
monitor, so that thread often blocked at once. That was 2.3%, and is gone from the profile.

A transaction allocates 23 KB, with no site above 7%. That does not set the pauses: a young collection copied 8 MB, mostly [the log's cache](write-buffer.md), so
allocation was left alone. Pauses averaged 8.4 ms on the quiet machine, and 7.8 ms in a noisier run with `-XX:MaxTenuringThreshold=0`, which decides nothing.
The sale's exchanges are at their minimum: 1.000 commit requests, 0.014 lock requests and 0.032 read indexes for each commit.

## Memory

A connection now decodes one message at a time, and has no queue. The first design bounded each connection (128 KiB of queued input) and budgeted only large objects. Multiplied by 2,000,
those bounds exceed the heap, so the queue and `COPY` buffers now reserve from the shared budget, and fall back to 8 KiB
or to `53200`. Then 1,990 connections were driven against a node with `--memory 1GiB`, while one more inserted a row:

| Each connection | Live heap | The insert took |
|---|---|---|
| Starts an endless result and does not read | 216 MB | 4.4 s, while the others filled their socket buffers |
| Sends 200 KB of one `COPY` record | 101 MB | 0.08 s |
| Announces an 8 MiB message and stalls | 94 MB | 0.06 s |
| Sends 40,000 Syncs behind a sleeping statement, first version | `OutOfMemoryError` | |
| The same, now | 171 MB | 0.07 s |

The crash came from pausing the socket but still decoding the bytes already read: a 5-byte Sync becomes about 70 bytes
of objects. Decoding now stops too, and one read is at most 16 KiB.

## COPY parsing

Records are found in bytes, decoded with one call of a reused decoder, and split as characters. With the insert left
out, one thread parses 300-byte rows of ten columns, one UUID and one timestamp among them, at 413 to 449 MB/s once
warm. In a profile of a real load, parsing was 16% of the node's Java samples, so it was not tuned further.

Of 75 rewritings of a CSV file as spreadsheets and people save it (line ends, encodings, separators, quoting, date and
number spellings), 73 gave the same rows or SQLSTATE as PostgreSQL 15. The other two put `NaN` and `Infinity` into a
`numeric` column, which gets `0A000`.
