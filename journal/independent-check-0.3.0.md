# Independent check of release 0.3.0

A model that wrote none of the changes since 0.2.0 (daa5eab) listed the promises, recorded what clients sent and received while
nodes failed, and checked the record. It repeated that at 5c04dc38, after the last fixes.

Under 101 faults, no acknowledged write was lost or repeated, no reply was wrong, and no node exited or needed an operator.
Reading the changes found two defects that no random run reached. Both are fixed.

## Promises and their checks

| Promise | Check |
|---|---|
| P1: an acknowledged write is on every node exactly once | A token for each recorded write, on all eight nodes; `workload check`; `verify` |
| P2, P6: a joiner or an old disk catches up before it answers | Reads that allow an hour of staleness must have everything acknowledged before that process started. |
| P3: a copy has no gap | Two of three joiners and a source are killed in mid-copy; then the checks of P1 |
| P4: no write is refused because of a join | The generators' refused writes; the recorded SQLSTATEs |
| P5: strict serializability | `list-append`; the shop's checker; the real-time order of a counter's increments and reads; a block that begins with `UPDATE` or `DELETE` must find a row that was just acknowledged. |
| P7: a reported outcome is true | Timeouts of 1 to 100 ms and cancel requests; each attempt against its token |
| P8: one holder of a node ID | A copy of the running sequencer's directory must join under a new ID. |
| Writes continue beside a faulty minority | The longest gap between acknowledgments after the sequencer is killed, paused, cut off or refuses connections |
| A paused cursor keeps its snapshot | Slow cursors in four orders, over balances with a constant sum |
| A unique index admits no duplicate; `SKIP LOCKED` returns no row twice | Claims of 6,000 emails, and of jobs |
| A restore is a prefix of the commit order | A full restore must pass the checks of every recorded write. One with `--before-time` must have all that was acknowledged before that time, and nothing sent after it. |
| The data and backups of 0.2.0 open whole | 0.2.0 loads and backs up the cluster, and is killed under load. The restores use that backup. |

## Recorded runs

Five voters and three joiners ran on one shared 32-core machine, with TLS and default settings but for `--memory 768MiB`, and
`--max-copy-rate` on the joiners. A proxy at each peer address blocked single directions. The load was 150 txn/s of `shop` over 70 MB (200 in the
first run), 100 of `list-append`, and about 40 recording clients. That checks answers, and says nothing about speed.

The faults were SIGKILL of one, two or all nodes; SIGTERM; pauses; partitions in one or both directions; refused connections; old images of two voters;
a copied directory; 25 s of downtime; downtime for 230 MB of log; joins with kills; and kills of the archiver, which the table does not count.

| Commit | Variant | Load average | Faults | Recorded requests | `shop` | `list-append` | Refused | Slowest return of all nodes |
|---|---|---|---|---|---|---|---|---|
| 1737caab | Upgrade | 219 to 506 | 16 | 30,490 | 33,333 | did not run | 32,651 | 25 s |
| 25ec89c5 | | 105 to 314 | 22 | 47,540 | did not run | did not run | | 17 s |
| e76d3d77 | `--log-retention 1MiB` | 26 to 88 | 17 | 71,494 | 44,830 | 35,019 | 0 | 8 s |
| 78b9e2da | Upgrade | 52 to 145 | 14 | 57,185 | 45,308 | 31,104 | 3,458 | 13 s |
| 5c04dc38 | Upgrade | 27 to 68 | 16 | 67,784 | 41,955 | 32,645 | 0 | 10 s |
| 5c04dc38 | | 15 to 19 | 16 | 48,885 | 33,082 | 26,562 | 0 | 8 s |

- The refused writes waited for 30 s in the backlog of a generator whose rate the overloaded machine did not sustain. Those two runs decide nothing about P4.
- At 5c04dc38, the longest gap after a kill, a pause or a network fault of the sequencer was 2.3 s, under a one-way partition.
- Of the recorded requests, 7,957 got `57014`, 520 of them by a cancel request, and 892 had an unknown outcome.
- The first two runs had errors in the harness: a wrong option, no cancel requests, and a fault before the generators had connected.
- The checker reported each of four replies that were altered on purpose.

## Directed checks

| Subject | Method | Result |
|---|---|---|
| The known faults of 0.2.0 | 29 scripts at 1737caab, and the 24 quicker ones at 5c04dc38. Two large dumps were omitted. | All pass but one: a replica reuses 83, 44 and 0% of its files if three, two or one of the original nodes remain. The manual's advice is corrected. |
| Join rewrites | 23,000 random queries with outer joins, views and `EXISTS`, against PostgreSQL 15; 8,350 had rows | No difference |
| Online constraints | 125 changes under writers that move and delete rows, with violations and timeouts; 94 of them under 78 pauses of the sequencer | No wrong outcome, row or leftover |
| Stored expressions | 348 queries as views, and from their printed definitions; 250 checks and indexes that 0.2.0 stored | Equal; 8 views are refused as unsupported |
| Prefix filters | Duplicates and lookups of 90,000 rows, on the files of 0.2.0 and on mixed ones | Correct |
| Suspended scans | 28 cursors, paused across updates, deletes and `TRUNCATE` | Correct |
| Shared `SKIP LOCKED` scans | 150 clients, 10,244 statements; each skipped row must have been locked or sold | Correct |
| TLS 1.2 and 1.3 | Pipelines and `COPY` near the buffers' sizes, through a proxy that fragments them | Correct |
| Restore | Positions inside and just after a staged `COPY`; flipped bits; a truncated segment | All or nothing; exit code 5 for the damage |
| Advisory locks | All voters paused, or killed, for 35 s | Waiters take 20 of 20 locks on 0.2.0, and none now. A dead holder's are free after 25 to 30 s. |

## Defects

1. **A replica discarded the last copy of commits.** After `node confirm-move` on an old image, a replica with later commits must
   refuse to start. `RejoinPlanner` compared positions instead of cursors, so once the voter had written over 128 MiB of log, the replica chose a
   copy and never made that check. Fixed in ff9125e6. The first two reproductions passed, because their rows compressed too well.
2. **A disconnect behind more than 4 KiB of pipelined input went unnoticed,** so the running statement kept its locks. 0.2.0 read 128 KiB
   ahead. Fixed in b4dacfe9, by the checking model.

## Changed tests

Each changed or deleted test is as strict as before, or belonged to a deleted mechanism, with one exception. `LeaderStabilityTest` allowed two
transfers in ten minutes when the role slows every leader, and now allows seven in fifteen. The [rule](leader-placement.md) changed on purpose.
The transfers occur at 5, 25, 106, 426, 606, 686 and 767 s: the backoff shrinks again when the first terms are ten minutes old.
The test did not check the backoff, and now asserts its first three intervals.

## What remains

- A replica cannot detect a diverged history once the voters have purged the log at its position (by reading). The manual now says so.
- An archive with both a damaged segment and no manifest restores up to the damage, with a warning and exit code 0.
- With two voters that differ in `verify`, a replica decides which of them deletes its shards, although it may have copied the wrong one (by reading).
- Unlike PostgreSQL, a change of a row's primary key checks a `NOT VALID` foreign key. Online validation depends on that.
- `log archive` exits with 3 if its endpoint stops while it starts. The shipped service restarts it.
- Closed-loop `list-append` with 30 clients gave 345, 580, 507 and 717 txn/s, alternating with 592, 569, 822 and 706 for 0.2.0, and about half the `40001`.
  The machine was loaded, so a regression is neither shown nor excluded.
- Not covered: power loss, separate machines, the user's rate, and a rejoin after a purge, which the low retention did not cause within 25 s.
