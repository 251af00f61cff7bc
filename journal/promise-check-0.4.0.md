# Check of the promises of 0.4.0

A model that had written none of the code recorded what clients sent and received while real nodes failed, and checked the record against the brief
and the manual. In 56 runs with 408 injected faults and 1.86 million recorded transactions, no acknowledged write was lost or repeated, and no read
was out of order. One wrong answer was found and fixed, and one figure in the manual was wrong.

The runs span 119340532 to 0a0977f1d. Twenty are at 0a0977f1d, and cover every scenario but the takeovers.

## Method

Each node had its own network namespace, ext4 loop device, `/dev/shm` and boot ID, and used TLS. A router dropped or delayed the packets of each
direction. A power loss shut the file system down without a flush, closed no connection, and deleted the voter mark. The harness needs root, and is
not in the repository.

Each write increments registers and inserts a ledger row for each, so the final ledger gives every key's version order. The checker builds the
dependency graph, with real time. Beside those clients ran the sale or the shop at 50 to 200 txn/s; `workload check` and `verify` ended each run
except the migrations. The shared machine had a load average of 65 to 280, so the times are no benchmark.

| Promise | Check |
|---|---|
| P1, P3: exactly once on every node | Every acknowledged write is in the ledger once, with the versions of its reply; all nodes have equal rows |
| P2, P6: no early answer | Each node is read from its first answer, strictly and with an hour of staleness. The latter needs everything acknowledged before that process started. |
| P4: no refusal because of a join | Without other faults, no request to an existing node fails, apart from conflicts, `NOWAIT` and its own timeouts |
| P5: strict serializability; bounded staleness | No cycle, over autocommit statements, query strings, blocks, savepoints and staged transactions |
| P7: true outcomes | A refused write is absent, also after a cancel request or a timeout; an unknown one is whole or absent |
| Two holders of a lock never both commit; retries do not starve | The intervals of 143,000 committed row and advisory locks do not overlap; no transaction needed over five attempts |
| Writes continue beside a faulty minority | No gap over 20 s between commits; all nodes are ready within 120 s of a fault's end (300 s with twenty joiners) |
| The feed is whole, ordered and the same on any node | A `pgoutput` consumer changes its node every few seconds (417,000 transactions); a PostgreSQL 15 subscriber shows only serializable states, and ends equal |
| A subscription applies each transaction whole, once and in order | The same checker, on the source's writes and on reads of the nodes |
| One side of a migration accepts writes | The writes to both sides form one strictly serializable history |
| A grant, revocation or password applies on every node | 136 rounds, each change followed at once by a read or login on a random node |

## Scenarios

Most run beside the feed, the subscription, row locks and retries. The starved leader and the last two omit those two streams.

| Scenario | Runs | Faults | Recorded transactions |
|---|---|---|---|
| Twenty joins to five nodes, 80 MiB, no other fault. Nothing was refused. | 4 | 0 | 82,606 |
| Twenty joins, 60 to 110 MiB; kills, pauses, power losses and partitions of the sequencer, sources and relaying joiners | 6 | 72 | 243,391 |
| Each of three zones lost for 24 s, the first during joins. Each regained its vote. | 5 | 15 | 205,101 |
| Upgrade to `NextRelease`, joins of both releases, rollback, power loss of all, and `finalize` beside the sequencer's power loss | 4 | 38 | 183,378 |
| Partitions: full, one-way, partial, and packet loss; three to six nodes | 6 | 66 | 198,664 |
| Power losses and kills of one, two or all of two to five nodes; crashes of PostgreSQL | 7 | 76 | 191,543 |
| Two to four faults at once, with wiped and frozen disks, 1 MiB of log, index builds, role changes, and a restore from backup and archive | 7 | 81 | 236,207 |
| A starved leader or a slow link during joins. It handed over after 3.3 to 9.9 s, and nothing was refused. | 3 | 6 | 27,370 |
| Takeover of the feed and the subscription from a node that stays faulty | 3 | 15 | 249,815 |
| Power loss of three voters beside two dead ones, then `confirm-disks` | 2 | 8 | 28,885 |
| 0.3.1 loses power under load, and 0.4.0 opens its directories, with further faults | 2 | 6 | 12,892 |
| `migrate start`, `cutover --reverse` and `--back`, each with a fault or a kill of the command | 7 | 21 | 201,692 |

The 408 faults count each fault-free join of twenty as one.

## Findings

- **A read-only table [answered writes from its stale copy](bugs/read-only-table-answers-write.md).** Fixed in 07acab223; five migrations passed afterwards.
- **A subscription did not continue "4 s after its node's loss".** It took 5 s after a kill, 33 s after a partition, and 61 s after a power loss,
  because PostgreSQL keeps the slot for `wal_sender_timeout`; with `options='-c wal_sender_timeout=5s'`, 6 s. A node that lost only its link to the
  source stalled it for 54 to 60 s. The manual is corrected. Ending the slot's holder would let a restored cluster take the original's slot, and a
  lower default could end the transfer of a large row on a slow link at each attempt, so I built neither.
- A feed from a node that is cut off continues elsewhere after 38 s. That needs the load balancer: with a list of hosts, libpq returned to the
  same node for the 100 s observed.
- On the saturated machine, a start took up to 86 s instead of 6 s. A starting node lowers its own priority; I did not isolate that as the cause.

## The check can fail

| Planted violation | Result |
|---|---|
| Eight corruptions of a record, and three of a feed | Each reported |
| Nodes skip their syncs for 1 s before a power loss | 138 lost commits reported; `workload check` failed too |
| `COMMIT_AFTER_LOCK_LOSS`, `UNCONFIRMED_READ_INDEX` | **Both were missed at first.** Every lock's row was also written, so conflicts hid the defect, and every client of an isolated node was already blocked. With holders of unwritten rows and sparse readers: 22 double holders, and one stale read. Only the 20 runs at 0a0977f1d and one other had those clients. |
| `SKIPPED_BATCH` | The joiners never served, which was reported as a stall |

Other reports were errors of the harness, which I corrected: clients without TCP keepalive, a savepoint that inserted its own duplicate, SIGTERM to a
process that had just started or already exited, and other tables on the migration's target. Another expected exit code 0 from repeating a completed
`cutover --back`, which gives 1 and says that it is done. One run ended when a connection of its final check timed out after 4 s, and four were
omitted or cut by a deadline. Runs without a complete check are not counted.

## The last changes

A second model that had written none of them read the changes to consensus, the log, storage, locking, the tail and the join from 119340532 to 361cdf200. It found no loss or wrong answer.

| Subject | Check | Result |
|---|---|---|
| Row pages loaded at a start | 174,534 strict range reads against 52,134 acknowledged writes and 91 `TRUNCATE`s or `DROP`s, over 19 starts of replicas with 512 MiB or 1 GiB: new, stopped, killed or with a damaged table file | All equal |
| Consensus and the gate | 2,000 further seeds; three fixes removed in turn | No violation; each fix's test fails without it |
| The simulated operator | 500 seeds with `UNUSED_VOTER_MARK` | **Slightly less strict:** one `liveness` violation before, none now. If the node's own start record commits during a needless wait, the mark counts as unverifiable. Two tests still detect the defect |
| Moves from a late parent | Simulated with three and five voters, and with three zones | No cycle or lasting zone crossing. After minutes of late followers, a parent's pause put up to 9 of 29 replicas on the sequencer, and the test of that rule moved no replica. Removed in 5cb54d0bc |
| Prefaulting and the compaction ramp | 6.8 million rows in 40 s on three voters with 3 GiB, one of them killed and restarted | No election; longest collection 28 ms, longest small write 0.23 s |
| Paired flushes and moves to the busy family | A shard of 135 MiB on nodes with 1 or 2 GiB; six kills and a join while tables moved. Then `power_loss` on three nodes with 1 MiB of data | 2,041 reads and all final rows equal; no violation in 26,139 commits |
| A subscription's read-ahead | 1.85 million changes in three backlogs, with `TRUNCATE`, `ADD COLUMN`, changed keys and TOAST values; six kills of the applying node | All tables equal PostgreSQL's |
| The cursors' share of memory | Idle cursors that had sorted 2,000 rows | **[Sort buffers bypassed it](query-spilling.md)**, so 67 cursors failed all other sorts. Fixed in ed68231de |
| Index builds and `DROP SCHEMA` | A paused holder of advisory locks; a role's 20 open transactions; 240 concurrent drops | As documented. Two open transactions that drop different schemas conflict, with `40001` |

## The final code

At `9d8027a8`, which has the last change of code, the first tester's ten main scenarios passed again: skipped fsyncs as a planted fault, power loss, mixed versions, joins with and without faults, partitions, a zone's loss,
a starved leader, overlapping faults and a migration. Only their author has injected faults aimed at the [closed sequences](bugs/migration-nextval.md) of a migration.

## Not covered

- The user's scale: the data was at most 110 MiB and the rate about 1,000 txn/s or less, on one machine.
- P8, apart from wiped nodes: copies, clones, moves and old images. `recover`, full or damaged disks, torn writes and wrong clocks.
- A real second release: the other version was this one with `NextRelease`'s edits. Data from before 0.3.1.
- Debezium, `pg_recvlogical`, PostgreSQL other than 15, schema changes of published tables, lost slots, and faults during a subscriber's initial copy from Turnstile.
- S3, certificate rotation, draining behind pools, session-level advisory locks, sequences, and SQL semantics beyond these transactions.
