# Fault tests for real processes

## Problem

The simulator replaces Netty, RocksDB and Ratis, and nothing above the transaction layer runs in it. The promises
also had to be checked on real processes, by tests that were written apart from the product. The difficulty is
aiming: a small copy takes a second and some phases take milliseconds, while the machine ran at a load of 50 to 150
on 32 cores. A test that sleeps and then injects a fault hits a different phase on each run.

## Options

Only the chosen options were built, so the others have no figures.

| Need | Option | Result |
|---|---|---|
| Partitions | Network namespaces and packet filters | Needs root for every test. |
| | A TCP proxy at each advertised address | Chosen. The protocol does not name the caller, so the proxy finds the owner of the client socket in `/proc`. It cannot lose single packets. |
| A fault at 99% of a copy | `--max-copy-rate`, and polling `/status` | The last 1% of 30 MB is less than one chunk, and a slow poll misses it. |
| | A byte quota on the joiner's bulk connections | Chosen. The copy waits at the same byte on any machine. |
| A fault in a short phase; a slow disk; lagging apply | Hooks in the product | Test code on the hot paths. |
| | Breakpoints through the JDK's debug interface | Chosen. They name methods, so a rename fails a test. RocksDB's native writes are not slowed. |
| A full disk | A 768 MiB tmpfs, refilled whenever the node frees space | Chosen. Skipped without root. |
| A clock 10 minutes back | `libfaketime` | Chosen over a system property, because TLS then sees the wrong clock too. |

## What they found

No test found a lost, repeated or reordered transaction. They found four other bugs.

| Finding | Why earlier tests missed it | Fix |
|---|---|---|
| A byte of an installed table changed while the joiner was down, and the joiner then served. Opening checks only sizes, and the digests cover applied mutations, not stored bytes. | The simulator's engine checks its whole file at each open. | A node that has not yet passed its ready barrier verifies every block when it opens its shards. Other restarts do not, because that would read the whole database. |
| A source with a retention of 8 MiB had purged nothing 2 minutes after 24 MiB were written during a copy. Its lease pinned the log for 10 minutes, for joiners that might arrive later. | No test measured a source's log during a copy. | The pin lasts 10 s. After that a snapshot is offered only while the retention covers it. |
| With a full disk on one of three voters, 48 MiB in commits of 64 KiB took 196 s. Flow control waited for a voter that could not advance, and no node could replace it. | The test passed; only its duration showed it. | A voter that applies nothing for 5 s is not waited for. The same step then took 57 s, on a machine that was still overloaded. `FlowControlTest` keeps the case. |
| A read of a damaged block returned `XX000`, on which a client does not try another node. | The storage tests end below SQL. | `57P03`. |

## Wrong guesses and failures of the tests themselves

- A copy at 99% was expected to have most shards installed. With four shards in flight it can have none, because each
  lacks one chunk. The tests that need an installed shard use 16 shards and stop at 60%.
- Successive joins shared the first join's checkpoints, so that they would have tested one handoff 50 times. The
  assertion that the lagging source had sent bytes exposed it. Each join now waits until the snapshots are deleted.
- A port was "in use" just after it had been probed. The likely cause is that a process which another test was
  starting had inherited the probe's listening socket. The probe now binds without listening, and it has not recurred.
- In the first full-size run of the pause test, the stopped joiner was resumed and shut down by a signal from outside
  the test, in the second in which the shell that had started the run exited. The sender was not identified.
- `SKIPPED_BATCH` and `REPEATED_BATCH` never reach the sale's checker. The digests catch them at the ready barrier, so
  the test requires that restart reason instead.

## Full-size runs

Each ran once to its end, at the same time as others, and passed.

| Run | Duration |
|---|---|
| 200 kills of a replica under a closed-loop sale, then a join from it | 849 s |
| 50 joins from a source whose apply pauses 300 ms in each pass | 715 s |
| A pause of 2 minutes in each of five phases, with 144 MiB of log each, on nodes with a heap of 128 MiB | 673 s |
| 20,000 purchase attempts by 500 clients on ten seats, three in four with a disconnect during commit | 86 s |
| A 30 s transaction across the start barrier and two tail reconnects | 48 s |

The random faults ran for 33 minutes on six nodes with TLS, on one machine: 447,057 transactions, 108 joins and 108
faults, twelve of each kind. Neither checker nor `verify` found a violation. 298 writes had an unknown outcome and 110
were refused; twelve of the faults killed every node, and the counts were not split by fault. That build had the first,
second and fourth fix above. The default size on a later build took under 11 minutes, compilation included, at a
load of 90 to 150.

## Independent check of the corrected tests

A corrected test must be as strict as the one that it replaces. These verdicts are by a model that wrote none of the
tests. It read them and their diffs, and ran none. Where the earlier form was never committed, it judged the present form.

| Correction | Verdict | Reason |
|---|---|---|
| The port probe binds without listening | As strict | It is setup only. A port that is taken still fails the node's start. |
| `/readyz` is read through `HttpURLConnection` (present form only) | Can fail both ways | `DefectTest` requires `false` from the product and `true` under `EARLY_READ_GATE`. A refused connection also gives `false`, but each assertion of `false` follows an answer from `/status`, except in `FullDiskTest`, where the node may have exited. |
| An installed shard at 60% of 16 shards, instead of at 99% of 4 | As strict | The tests still wait for an installed shard, assert an incomplete copy, and make the same final assertions. `CopyInterruptionTest` keeps 99%. |
| Each successive join waits until the snapshots are deleted | Stricter | Each join now tests its own handoff. The same change cut the default from 4 joins to 3; the full size stays at 50. Lag is asserted just before a join, not at its checkpoints. |
| The pause test: 144 MiB of log and a heap of 128 MiB, instead of 192 and 256 (`89ae522`) | Stricter | Buffering one pause's log now exhausts the heap, and the limit on resident memory fell from 704 to 448 MiB. That holds only at the full size: the default writes 8 MiB in each phase. |
| `SKIPPED_BATCH` and `REPEATED_BATCH` require a digest mismatch (present form only) | Can fail | Without the digest check the joiner never restarts, and the test times out. It does not show that the sale's checker finds these two defects; `HandoffCheckTest` shows that for the handoff defects. |
| `SchemaChangeJoinTest` (present form, and a refactoring) | Can fail | It asserts one to three installed shards of four after the changes, no restart, literal results and `verify`. That the loads are staged follows from their 12 MB, and is not asserted. |
| `MemoryLimitTest` | Was weaker, and is restored | After eight loads of 200,000 rows failed, it was committed with 100,000. `cc3be83` restored the size. Each kind of client must be refused, and any other SQLSTATE fails it. The 64 MiB transaction is retried until a timeout, so a slow release passes and a leak does not. |
| `RelayTreeTest`: depth 11 instead of 10 | Looser by one, and exact | 495 replicas need 5 levels (12 + 36 + 108 + 324 = 480), and 500 joiners 6 more (2 + 6 + 18 + 54 + 162 = 242). The old bound was a miscount. One bound serves all sizes, so, as before, it says little about small clusters. |
| `ReferenceModel.recordSubmission` clears an earlier abort | Right; one case is caught later | A retry has the same log key. If the aborted attempt commits after the resubmission, the retry then fails as "committed twice" or "reported as aborted". If the retry's outcome stays unknown, only the comparison of stored and replayed contents can find it. |
| `PAUSE_BEYOND_RETENTION` (`8e7fb98`) | Stricter | No assertion, seed range or step count changed, and the earlier failure was one of coverage. With a retention above 16 KiB the fault does nothing but is counted, so the `fault.*` and `faultInPhase.*` totals overstate the injected faults. |

## A race in two join tests

`SchemaChangeJoinTest` failed its phase assertion in one full run: all four shards were installed before it could pause
the joiner. With four shards, all are in flight at once, and under `--max-copy-rate` they advance in step. That test and
`JoinTest`, which had the same race, now use twelve shards. Their assertions are unchanged.

A reader that had not written these corrections checked them, and `MemoryLimitTest`'s:

| Correction | Verdict | Why |
|---|---|---|
| `SchemaChangeJoinTest`: 12 shards | As strict | The bound changed from 4 to 12 with the shard count, and still means that at least one shard is installed before the changes and one after. It also covers shards whose snapshots are taken after the changes. One case can be missed, as before: a shard counts as not installed while it is being installed. |
| `JoinTest`: 12 shards and 12 MiB | As strict | The bytes per shard and every assertion are unchanged. The test needs a late-committed row in the one shard that is known to be installed. With 100 rows a given shard has none with probability 0.02%, and the keys' hashes are fixed. |
| `MemoryLimitTest`: `@Isolated` | Was weaker, and is removed | It changed no assertion, but gave the two-minute timeout an idle machine, and that timeout was what had exposed the slow staging. |

The simulator now draws `PAUSE_BEYOND_RETENTION` only with a short retention, and `SimulatorTest` requires that some
pause really outlasts the log. That changes which faults a given seed draws.
