# Review of the code against the design

## Method

The commit path, the sequencer with consensus, storage, the join, the change log, the tail, the transport and SQL
sessions were read in full by a reader that had written none of them, looking for a schedule that breaks one of the
[guarantees](../docs/guarantees.md). The planner and the executor had a [later review](#review-of-the-planner-and-the-executor). Ratis's segment reader was read in its 3.3.1 source. Three assumptions were compared with
published source, not necessarily of the pinned versions, and held: a RocksDB read of the persisted tier skips the
memtables, a write batch skips a log data record, and Netty keeps a channel's first receive handle. The handling of
messages during `COPY` matches PostgreSQL's protocol documentation. Other assumptions about those projects were not
checked against their sources.

No schedule was found that loses a commit or returns a wrong result. That is weaker evidence than the simulator's and
the fault tests'. The defects were all in the use of memory, apart from one false alarm.

## Findings

| Finding | Cause | Fix | Test |
|---|---|---|---|
| After a crash, a Raft segment was reported damaged with `Resetting to invalid mark` | Ratis reads entries with a buffer that doubles, so a 512 KiB fragment and its header make it 1 MiB. It then checks the preallocated zeros with that buffer, one byte past its mark limit, which was also 1 MiB. The first guess was a torn write. The segment was intact, and every entry had been read by then, so nothing was lost. | The entry limit is 4 KiB above that buffer | `RatisSettingsTest`, which failed with the same message before |
| Clients could exhaust the heap | Three pools added up to more than the heap, and several holders were in none | One budget; see [node-memory.md](node-memory.md) | `MemoryLimitTest`; the node exited before |
| Concurrent `COPY` of narrow rows failed with `54000` | The staging threshold ignored each write's overhead | It counts under memory pressure | `MemoryLimitTest` |
| 100 slow readers of 4 MB rows killed a node | A scan held one value of each shard, outside any budget | Values are copied on request, and reserved | `MemoryLimitTest` |
| Suspected: a backup with staged rows, restored as a new cluster, reuses the node ID and incarnation that own a stage | Not a defect. An owner deletes an open stage that no local transaction uses, and moves a published one from its start, which is idempotent. Any other node takes over after 30 to 60 s. | None | `StagingTest`, for both cases |
| No process test changed the schema during a join | | None needed | `SchemaChangeJoinTest` |
| `OriginTransaction` mixed reads and writes with the state that the expiry thread shares | | `AttemptLifecycle` | Existing |
| Three memory counters, two empty result classes, three cursors that release a reservation | | One of each | Existing |

Of the 40 largest pairs that a duplicate detector reported, the others were option declarations, constructors, accessors
and test doubles of one interface. They were left.

## Counterexamples that failed

These are the rules on which correctness depends least visibly.

| Attempt | What stops it |
|---|---|
| A writer with an old snapshot misses a stage that opens or is published | Both changes write the relation's hash, which every reader and writer of the relation validates |
| The mover overwrites a newer write with a staged row | That write deletes the staged entry, and the mover validates its range of entries |
| A forwarded value is overwritten outside a lock, or by a stage | It counts only if it is the key's last write in the window, and never while stages exist |
| A refresh that is slower than the window misses an evicted write | Watches are compared with all writes before the first unchecked one is evicted |
| A commit without a reply is sent again after it was logged | The old session is closed before the epoch record is appended, and the origin scans up to that record |
| A drain reuses a write buffer that an iterator still reads | The array's reference belongs to the RocksDB snapshot below it, which the iterator holds |
| A flush stores a cursor that is ahead of its rows | The state is a record of the same write batch, also in a drain that stops at an open snapshot |
| A node crashes between resetting its log and discarding its shards | A shard is used only once the log has confirmed its cursor, hash included |
| An error from a stale snapshot, such as a duplicate key, reaches the client | Errors are validated like results |

## Deviations from the original design

| Design | Built | Why |
|---|---|---|
| JSqlParser | A recursive-descent parser | [sql-parser.md](sql-parser.md) |
| Ratis with its own transport, timers and read index | Ratis's log, voting rule and configuration changes; appends, failure detection and leadership confirmation run over the peer network | [consensus-library.md](consensus-library.md), [failure-detection.md](failure-detection.md), [ratis-latency.md](ratis-latency.md) |
| A recovery gate whose poll raises terms once | Two polls, and a pre-vote that persists the term | [recovery-gate.md](recovery-gate.md) |
| The origin registers its reads before a slow refresh | The sequencer registers them when it answers "stale" | [commit-protocol.md](commit-protocol.md) |
| Hot rows wait for a lock and then refresh | Also forwarded values and chains within one origin | [hot-rows.md](hot-rows.md) |
| Large transactions in staged records | Ordinary keys under reserved relation IDs, and a mover | [large-transactions.md](large-transactions.md) |
| Apply writes directly to RocksDB; joiners may use the vector memtable | A sorted write buffer on every node | [write-buffer.md](write-buffer.md) |
| Chunk checksums in the manifest | Computed when the source sends a chunk, and forwarded by relays | [join-state-machine.md](join-state-machine.md) |
| A joiner that shares an earlier snapshot fetches the log before its start barrier | It starts its log at the oldest shared cursor | [join-state-machine.md](join-state-machine.md) |

## Second review: assumptions about other projects

### PostgreSQL's protocol

49 message sequences and 6 startup messages were sent to PostgreSQL 18 and to a node, and the replies were compared.
The fixed differences have cases in `QueryProtocolTest`.

| Difference | Outcome |
|---|---|
| A portal bound after a savepoint survived `ROLLBACK TO`, so it could return rolled-back rows or run its write later | Fixed |
| A simple query kept the unnamed statement and portal; `DEALLOCATE ALL` removed the unnamed statement | Fixed |
| Describe of a query succeeded in a failed transaction | Fixed |
| `replication=false` in the startup message was refused | Fixed |
| A portal sees its transaction's writes between Bind and its first Execute; PostgreSQL's does not | Left. Drivers send the two together, and the fix would run every statement at Bind, before it is known whether Sync follows. |
| `1/0` fails at Execute, after the row description, instead of at Bind; a short binary integer gets `22P03` instead of `08P01`; format codes for zero values are ignored | Left: the same statements fail, or a harmless message is accepted |
| Protocol 3.2 is negotiated down to 3.0, and the function call message is refused | Intended |

Pipelines with errors, implicit transactions, suspended and repeated Execute, and every ending of `COPY` agreed.

### Ratis 3.3.1, read in its source

| Assumption | Result |
|---|---|
| An append's future completes after fsync | Holds: the flush index moves after `force`, and the worker flushes before any task that is not a write |
| A follower's direct `log.append` may bypass `appendEntriesAsync` | Holds for data entries from the known leader. The full path adds the term check, configurations, the commit index and timers that are disabled. |
| A leader commits only entries of its own term, and only up to its own flush index | Holds |
| Raising the term persists it before the call returns | The file is rewritten and renamed in the call, but see the last row |
| Every log failure is reported | Not directly. The worker ignores an I/O error of a task below its last written index, such as a truncation, and reports none for the creation of a segment. The next write then fails or closes the division, which `checkHealth` sees, and no entry is acknowledged in between. |
| Ratis syncs directories | It does not, after creating or renaming a segment or the term file. A lost term file is an old disk to the recovery gate. A new segment's name is durable only because ext4 and XFS commit it with the file's first sync, which POSIX does not promise. That was known; the installation guide now names those file systems. |

### Netty 4.2.21 and lz4-java 1.14.1, read in their sources

| Assumption | Result |
|---|---|
| A Netty event loop can replace a scheduled executor | It runs tasks until the queue is empty, or for 1 s, before it polls sockets again. A protocol loop that shares such a thread must not reschedule itself without a delay. |
| lz4's extracted library is deleted at exit | No. It uses `deleteOnExit`, which `Runtime.halt` skips, so every node left one file, not only a killed one. It tries `java.library.path` first, so the distribution now holds the unpacked libraries of lz4 and Netty. `ProcessExitTest` checks that the temporary directory stays empty. |

Netty's TLS handler and buffer pools were not read.

### Structure

- The duplicate detector's 25 largest pairs were option declarations, constructors and accessors, apart from two test
  doubles of the transaction manager. Those are now one, shared as a test jar.
- `OriginTransaction` had reached 505 lines; its refresh and commit are now `AttemptCommitter`.
- The switches that are off by default, `turnstile.keepThreadPriorities` and `TURNSTILE_JOIN_NICE`, name their entries.
- The JVM's exit code for an exhausted heap is fixed at 3, which meant a connection failure. Renumbering that failure
  would break more scripts, and a crash dump is slow and large, so the JVM now kills itself and exits with 137.

## Storage's assumptions about RocksDB

These were compared with published source of several versions, not necessarily 11.8.1, with the `OPTIONS` file that 11.8.1
writes, and with its Java bytecode. The module does not ingest files.

| Assumption | Where it was checked | Result |
|---|---|---|
| A resource error in a flush or compaction ends when its cause does | `error_handler.cc` | **Wrong.** Only a full disk resumes by itself; other I/O errors are fatal until the database is reopened, so apply would have retried forever. The node now halts. With its limit on open files lowered to 10, a node exited with 7 at the next flush, and had all rows after a restart. |
| A file in the last level stays until new rows overlap it | The info log (`BottommostFiles`), `advanced_options.h` | **Wrong** for leveled compaction; see [compaction.md](compaction.md). |
| A checkpoint's manifest is small | `db_filesnapshot.cc` | **Not bounded.** It is copied whole, and by default grows to 1 GiB. The limit is now 4 MiB. |
| A checkpoint includes writes that have no write-ahead log | `db_filesnapshot.cc`, the info log | Holds: it flushes unless a size threshold is given. That flush first waits for any write stall to clear, so a checkpoint can wait for a slow disk. |
| A flushed file's name survives power loss | `flush_job.cc` | Holds: the directory is synced before the result is installed. |
| A read of the persisted tier skips writes without a write-ahead log | `db_impl_write.cc` | Holds: each such write sets the flag that the read tests, before it reaches the memtable. |
| Closing with open snapshots frees the database | `db_impl.cc`, `RocksDB.close` | Holds: `Close` returns an error, and the Java method then deletes the object anyway. |
| Opening detects a replaced or missing table | `options.h`, `OPTIONS` | Holds: IDs are compared with the manifest, and `max_open_files=-1` opens every table. That takes a descriptor for each 32 MiB. |
| `SstFileReader.verifyChecksum` runs the table's own block verification | `sst_file_reader.cc` | Holds. There are no whole-file checksums. |
| A rate limiter slows only compaction | `options.h`, `compaction_job.cc` | Holds in read-only mode: flushes ask only for write bandwidth, and users' reads are charged only on request. |
| Shards of universal compaction open with leveled compaction | `advanced_options.h` | Holds. `CompactionTest` covers it, and a node opened 767 MB that `8fb9a26` had loaded, with equal sums. |

Not checked: the atomicity of a manifest write under power loss, beyond the fault tests, and iterators' error reporting.

## Review of the planner and the executor

A reader that had not written them read most of the planner, the executor and the row encoding, and a few files of the types
and functions. Each doubt became a statement in `edge-cases.sql`, about 170 in all, which is compared with PostgreSQL 15. The parser,
schema changes and most types were checked only through those statements. Index ranges, null handling, outer joins,
correlated caches and a statement's view of its own writes all agreed.

| Finding | Kind | Fix |
|---|---|---|
| `DISTINCT ON ... ORDER BY` with a set-returning function returned one row for each key | Wrong rows | Functions that no key uses run after it |
| `JOIN USING` on `1` and `1.00` returned `1` | Wrong scale | An inner join prefers the side that needs no conversion |
| `nextval` was not called for rows that `OFFSET` skips | Wrong value | Volatile outputs are evaluated below the limit |
| `~*` matched the long s with `s`; RE2's `\s` lacks the vertical tab | Wrong match | Both are translated. Regular expressions left the file of `LIKE`. |
| `1e23` and `5e-324` were printed with other digits | Other text for the same value | An exact search outside the range in which Java and PostgreSQL agree |
| `1 / y` in a subquery column that nothing reads raised an error | Needless error | Unused outputs are pruned, one level deep |
| `GROUP BY ()` was a syntax error | Wrong SQLSTATE | `0A000` |
| A date after the year 294276 cannot be compared with a timestamp | Needless error | Not fixed; documented |

Afterwards 300 generated seeds agreed too. The duplicate detector reported 42 pairs in the module. The 15 largest were
constructors, accessors and the operators' `EXPLAIN` methods, and were left.
