# Independent check of the promises

A model that wrote none of the code listed the promises, recorded what clients sent and received while nodes failed on
separate machines, and checked the record. The commit was 28827bc, with TLS and SCRAM. Over 11.1 million sale
transactions, 140 joins and 48 faults, no acknowledged transaction was lost or repeated, no read was wrong, and every
node recovered by itself.

The sale offered 40,000 txn/s and kept all 768 writers busy, but the cluster did not carry that rate: it achieved 31,200
without faults, and 12,000 to 20,500 with them.

## Promises and their checks

| Promise | Source | Check |
|---|---|---|
| An acknowledged write is on every serving node exactly once, also after power loss on all nodes | P1, operations.md | The sale's checker; a unique token for each recorded write; `verify` |
| `40001` and `57P03` mean not committed; an unknown outcome is all or nothing | transactions.md | The same |
| A joiner's first answer is complete | P2, README | First read after a copy; its applied position when it first serves |
| A copy resumes or restarts, without a gap | P3 | Faults during copies, then the first read and `verify` |
| No write is refused because of a join | P4 | One wave of 20 joins without faults |
| Strict serializability; no seat is sold twice | P5 | List-append, the sale's checker, strict reads on all nodes |
| An old, empty or damaged disk catches up before it votes or answers | P6, consensus.md | First read after a restart; restored and wiped sequencers |
| A read is no older than `turnstile.max_staleness` | transactions.md | Reads with a bound of 300 ms |
| Nodes and the cluster recover without an operator | guarantees.md | All 32 nodes serve after each segment, and no process exits by itself |

These changed after 8fb9a26, so each has a check of its own:

| Change | Check |
|---|---|
| Row cache | Lookups by key of 8 hot and 2,040 cold counters on every node |
| Skipped lookups of absent keys | Each read also looks up a counter's last token, the absent next one and an older one. Inserts of existing keys must conflict. |
| Leveled compaction, scan read-ahead | Full scans by the checkers, and `verify` |
| Staging validation | A 10 MB `UPDATE` must be atomic. Of two concurrent 10 MB loads that share a key, at most one commits. |
| Coalesced tails | First reads of joiners |
| Source self-repair | One byte is altered in a table of a source's snapshot during a wave |
| Leader placement | 3 ms of delay on the sequencer |

## Method

There were 37 virtual machines with 4 cores: 12 existing nodes, 20 joiners, four generators at 10,000 txn/s each, and a
recorder. The only changed option was `--log-retention 768MiB`. The data began at 2.2 GB logical and reached 1.6 GB on
disk. Each of four segments ended with `verify`, and the joiners were then removed. The fault schedule was fixed, and chose
most victims by their role at that moment. In the segments with faults, the sale's socket timeout was 8 s.

The project's checkers look at the end state, and `verify` passes if all nodes have lost the same transaction. So a
separate JDBC recorder logs every request and reply, for a check offline. Its 16 writers increment counters through
random nodes, joiners included. One reader for each node polls from process start. Its first read allows an hour of
staleness, and must contain everything acknowledged before the process started or before its last refusal in `COPYING`.
Later strict reads must contain everything that was acknowledged, or read on any node, before they began. List-append ran
at 150 txn/s on all 32 nodes.

## Results

| Segment | Seconds | Achieved txn/s | Longest backlog | Refused; unknown | Last joiner of each wave serves after |
|---|---|---|---|---|---|
| No fault | 60 | 31,204 | 15 s | 0; 0 | 11 s |
| Kills, pauses, old disks | 160 | 20,476 | 30 s | 1,957,167; 1,001 | 20 s, 15 s |
| Partitions, a wiped sequencer | 160 | 20,234 | 31 s | 1,996,900; 689 | 18 s, 35 s |
| Power loss | 170 | 11,975 | 40 s | 3,598,142; 4,512 | 36 s, 25 s |

The generators count an arrival as refused once it is 30 s late, and then do not send it. The first segment ended
before its backlog grew that far; its only errors were `40001`. Its rate was 21,000 to 28,000 in the 10 s before the wave,
shortly after the load of the data, and 22,000 to 30,000 during it. The other segments also carried the staged statements.

| Checked | Count |
|---|---|
| Sale transactions; each generator's on 8 nodes, with `verify` equal on all 32 | 11,091,663 |
| List-append transactions | 85,624 |
| Recorder: acknowledged writes; unknown ones, of which 33 had committed | 107,840; 78 |
| Recorder: strict reads; bounded reads, of which 2,269 lagged within the bound | 45,140; 45,201 |
| Inserts of existing keys | 11,199 |
| Staged updates; acknowledged loads; overlapping loads that got `23505` | 22; 28; 10 |
| First reads after a copy; after a restart | 147; 109 |
| Shard copies resumed; restarted | 16; 57 |

| Fault | Count | Victims |
|---|---|---|
| SIGKILL | 15 | The sequencer 3, a voter 1, sources 3, joiners 8 (5 while copying) |
| SIGSTOP for 3 to 18 s | 8 | The sequencer 2, a voter 1, a source, a relay, joiners 3 |
| SIGTERM | 1 | The sequencer |
| A file altered or truncated | 7 | A voter, a source, a replica's change log, joiners 4 |
| An old disk restored | 4 | The sequencer, voters 2, a relay |
| A disk wiped | 2 | The sequencer, a source |
| Partition for 5 to 7 s; clients reach both sides | 5 | The sequencer 2 (once one-way), two voters, 10 joiners, all joiners |
| Power loss | 6 | One joiner 2, the sequencer, the 12 existing nodes, all 32 nodes 2 |

## Observations

| Observation | Detail |
|---|---|
| Leadership left the delayed sequencer after 16.0 s | The sale ran at about 25,000 txn/s under the delay, and at 28,000 to 32,000 about 10 s after the transfer. |
| Leadership also moved six times by itself in those 490 s and their checks | Each time it left a node that had led for only 11 to 27 s, so a sequencer whose code is not yet compiled may look slow. The log does not say which rule fired. |
| Several changes of sequencer were followed by half the rate for 10 to 30 s | The outages themselves lasted 2 s or less. The cause was not measured. |
| Writes resumed 10 to 12 s after each power loss of all voters | The rate then stayed below 16,000 for 20 s or more. |
| The damaged source repaired itself | All 20 joiners rejected that shard, and the source began to copy it again 5 s after the damage. |

## Not covered

- Copies took only 10 to 35 s, so some faults meant for them hit nodes that already served. The losses of power on all
  nodes caught one joiner in its last phase, and none in its copy. Nothing outlasted the log retention.
- Two altered joiners were wiped for the next wave before any read met the damage. A second alteration of a source
  failed in the test's script.
- P4 with failing joiners only, and full disks: the earlier check and the process tests cover them.
- Backup and restore, wrong clocks, slow disks, schema changes under faults, `SKIP LOCKED` under contention.

## Can the check fail?

| Control | Result |
|---|---|
| `HANDOFF_BY_LOG_KEY` on four joiners, one machine | All four checks failed: 40 missing transactions in the sale, a list-append cycle, four incomplete first reads, and `verify`. |
| Ten kinds of edit to the real record, such as a lost write, a stale read or a torn staged update | Each was reported as that violation. |
| `fsync` replaced by a no-op through `LD_PRELOAD`, then power loss on all nodes | The voters' logs fell back by more than a million positions, so the power loss is real. Their state files were damaged too, the cluster stayed closed, and the checks failed only for want of an answer. `/status` gave no reason beyond `phase=REGISTERING`. |
| `EARLY_READ_GATE`, on one machine and on 20 | **Not detected.** A joiner applies the tail during its copy, so it was already past what these checks require. `DefectTest` suspends the apply to see it. |

## Upgrade from 8fb9a26

On one machine, with TLS:

- Three nodes were killed with one staged transaction open and one just published. With the product code of 729a6ae, which
  28827bc shares, dumps of six tables were unchanged on each node, only the published rows were present, and no shard was
  copied again.
- Ten nodes were upgraded one at a time, by SIGTERM or SIGKILL, while one old and one new node joined: to 1aa4564 under
  560 txn/s, and to 28827bc under 280 txn/s, where the load ended before the last three. Both loads saturated the six
  shared cores. All checks passed.

A timing error in a rehearsal wiped one voter, gave a second a disk from before its promotion, and restarted a third, within
13 s. The cluster waited and named the two voters, as documented. After `turnstile recover`, nothing was missing.

## The earlier check

It ran on commits up to 73cccc6, with 2-core nodes at 4,000 to 5,000 txn/s: 32 minutes, 6.4 million transactions, 419 joins
stretched to as much as 2 minutes, and 494 faults. It found no violation. Its lessons:

- A source kept offering a damaged shard after 13 joiners had rejected it, and `workload check` passed an empty history.
  Both are fixed.
- Writes stopped for 56 s and 91 s when several voters had restarted, one had lost its disk, and further faults kept
  another away. The gate then needs all four.
- With only joiners failing, at 2,500 txn/s for 110 s, no write was refused, retried or unknown.
- A client's socket gets no reset after a power loss, so its timeout decides how long the outage seems.
- `NO_FSYNC` lost nothing in two power losses, against expectation: Ratis's unsafe flush still calls fsync, about a
  millisecond later. With the `LD_PRELOAD` control the sale missed 47,744 transactions, list-append found a cycle and the
  recorder 1,544 wrong reads, while `verify` matched all 32 nodes.
