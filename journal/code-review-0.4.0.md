# Review of the code of 0.4.0

The reviewer was a model that had written none of it. The release adds about 68,000 lines of main code, and the review read roughly 20,000
lines, new and old. The aim was to remove what the redesigns had left behind, without a change of behavior or format.

## Method

| Check | Scope |
|---|---|
| Reachability in the bytecode | All product classes: methods, fields, parameters and enum constants that no product code reads, transitively |
| Text searches | Unused constants and RPC methods, equal class names, stale Javadoc links, repeated runs of six lines, equal method bodies |
| Reading | The change log, the sequencer's locks and slots, read indexes, a transaction's reads and writes, row pages, column families, generations, identity, the change feed, `verify`'s repair, archives and buckets, privileges, spilling, index builds |
| Comparison with PostgreSQL 15 | 556 statements that the reading suggested: privileges, schemas, generated columns, `inet`, `INCLUDE`, publications, and spilling with awkward values |

It did not read consensus, the join, the snapshot copy, the subscriber, most of `transport`, `pgwire` and `cli`, or the parser.
A [second review](#second-review) covers most of those.

## Bugs

- [A new schema inherited `USAGE` from its name](bugs/schema-inherited-usage.md). A cache was keyed by a name, and a comment in
  `SET SCHEMA` described one consequence of that instead of the rule.
- `DROP NOT NULL` was accepted on a column of the replica identity's index, after which each published `UPDATE` and `DELETE` failed with
  `55000`. It now gets `42P16`, as in PostgreSQL; the case is in `table-definitions.sql`.

No loss was found.

## Changes

**Dead code was rare,** against the expectation: six methods, one constructor, one constant, one field and one forwarded interface method.

| File | Lines before | After | New classes |
|---|---|---|---|
| `SegmentedChangeLog` | 951 | 479 | `CommittedReader`, `SegmentRepair`, `LogSpace`, `LogMaintenance`; nine methods leave `ChangeLog` for `LogRepair` |
| `ArchiveWriter` | 780 | 604 | `DivergenceSearch`, `ArchiveScrubber`, `EndpointMonitor` |
| `SelectPlanner` | 766 | 567 | `GroupingPlanner`, `LockingClauses` |
| `PlanningState` | 725 | 566 | `LiteralBindings`, `ExpressionEquivalence` |
| `CommandExecutor` | 688 | 572 | `MaintenanceExecutor`, `ConstraintModeExecutor`, `SessionCatalog` |
| `JoinRewriter` | 659 | 275 | `EffectPushdown`, `ConditionDeriver` |
| `IdentityResolver` | 659 | 538 | `DirectoryPreparer` |
| `CommitClient` | 606 | 565 | `ResendLimit` |

Merged: six copies of the comparison of two keys, the constant answers of two kinds of definition statement, and the reset of a column's kind.
About sixty fields got their invariant.

Earlier entries of this journal use the former names:

| Former | Now |
|---|---|
| A chunk's *seed* | *Initial transfer*. A seed is a `--join` address or a random seed. |
| A *spare* segment; *spare* candidates and children | *Recycled*; *extra*. A spare file is an old table file. |
| A transaction's *mark* | *Savepoint*. A mark is the log's sync mark or a voter's. |
| `Survey`, `SurveyProtocol`; *feeders* | `DiscoveryResult`, `DiscoveryProtocol`; *upstream nodes* |
| `StatementRepeater`; `StepRunner`, `LockTable` and `ClientConnection` in `sql` | `StatementRetryLoop`; `StatementStepRunner`, `StoredLocks`, `SessionConnection` |
| `SnapshotSource` in `transaction`, `Frame` in `transport`, `BufferPool` in `storage`, `Subscription` in `replication` | `SnapshotProvider`, `FrameHeader`, `ArrayPool`, `TailSubscription` |

**Two mistakes.** The replacement that moved the repair calls also matched the string `"log.readForRepair"`, and renamed that RPC method
(ae7e222ae, corrected by 7fc06bc5a). The log's, replication's and consensus's tests passed, because both sides had the new name; only
`WireFormatTest` notices. Each later step compared the string literals before and after. The planner's split left a Javadoc link that failed the lint.

## Left as it is

| What | Why |
|---|---|
| *Snapshot* (a read view, a shard's copy), *cursor* (log, SQL, operator), *witness* | Each meaning is the standard term in its module, or is in the manual and the metrics. The types differ. |
| The file names `spare` and `manifest.spare` | They are formats. |
| `VersionGate.isActive`, which only tests call | The next format needs it, and `NextRelease` tests it. |
| `Transaction.lockAvailable`, and about twenty getters and overloads that only tests or the simulator call | They are short, and fault tests would have to change. |
| Components that nothing reads | They are keys of maps, JSON output or stored formats. |
| Four three-line CRC32C helpers, and the visitors' repeated signatures | They are the JDK's idiom and an interface, not logic. |
| `Identity`, `MessageType` and `Tail` in two modules each; names that `workload` shares | No file needs both. |

Differences from PostgreSQL that remain, none of which gives a wrong row:

- An unused `WITH` query needs the privileges on its tables.
- A grant option on a table allows granting a column with that option, which PostgreSQL 15 refuses with `0LP01`.
- An `UPDATE` of a published table without a replica identity fails only if it finds a row.
- `inet` accepts `::00001` and `/064`. It refuses `::1.2.3` and a trailing dot, and `cidr` refuses `0x0a`.

## Second review

Another model, which had also written none of the code, read the following once. It ran no reachability analysis of its own.

| Module | Read | Not read |
|---|---|---|
| `join` | All classes with logic | The event, state and progress types |
| `snapshot` | `tracker`, `source`, and most of `fetch` | The protocol, `Link`, `LinkProbe`, `ReceiverSession` |
| `consensus` | `RaftNode`, `Leader`, the driver, marks and stops, forced recovery; the changed lines of elections, replication and `voters` | The protocols, `AdaptiveTimeout`, `ReplayCheck`, `LogVerifier`, `RecoveryPlan`, the models |
| `subscriber` | All, with the writer, the store and the statements in `sql` | The parsing of those statements |
| `transport` | File connections and stripes; the changed lines of the other connections | `ChannelResources`, `PeerTls`, the frame decoder |
| `pgwire` | The scheduler, sockets, TLS, login, both query protocols, retries, replication; the changed lines of the listener and the users | `ParameterTypes`, the configuration |
| `cli` | `migrate`, `upgrade`, `recover`, `verify`, `restore`, `log dump`; the changed lines of `node`, `secrets` and the launcher | `backup`, `log archive`, `bench`, `prepare`, the printing of tables and reports |

### Bugs

Both gave wrong rows without an error, and both came from trusting `pgoutput` more than PostgreSQL promises.

- [A subscription changed the first row that matched an incomplete key](bugs/subscriber-changes-first-matching-row.md).
- [A row that entered a row filter lost its large values](bugs/row-enters-filter-without-toast.md).

None was found in the other modules, which one reading of a protocol does not exclude.

### Changes

| File | Lines before | After | New classes |
|---|---|---|---|
| `ShardCopy` | 686 | 563 | `CopyDirectory` orders the disk operations; `CopyLogPin` keeps the log |
| `NodeLifecycle` | 725 | 623 | `ReadinessSteps`, `ShardCommands`, `LocalShardStates`; `VoterLogPin` has its condition, and `StepRunner` the sequences |

The simulator's logs and event counts for seeds 1 to 200 are identical before and after. They include 1,865 installations, and resumed
downloads in 14 seeds, but no digest mismatch, damaged chunk, released log or reopened shard. Those rest on the simulator's directed tests.

Merged: five copies of the replacement of a failed snapshot. Two forwarding methods are gone, about twenty fields got their invariant, and two
constants lost the former meanings of *seed* and *spare*.

`NodeLifecycle` stays above 600 lines. Its registration uses about a dozen of its fields, so a class for it would only have forwarded them.

### Seen by reading, and neither tested nor changed

- An abandoned `cutover --back` makes every read-only table writable, also one that an operator had made read-only.
- A partitioned source whose root and partitions have different replica identities can send old rows that lack the root's identity columns.
  That should stop at a missing row, but a deletion could be skipped while the table is being copied.
- `SuccessorBuilder.openStore` sets `isStoreOpen` before the store has opened, so a repeated step would not repeat a failed opening.
