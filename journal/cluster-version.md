# The cluster version: one phase, and a marker before the log

**Problem.** Every upgrade stopped all nodes and converted the directories at once. Batches are hashed and relayed as bytes, so every
node must read a format before any node writes it, and nothing recorded what the members support. The worst case is an old release on a
new log: recovery takes the first unreadable batch for a torn write, and cuts acknowledged commits.

## Where the version lives

| Option | Verdict |
|---|---|
| A row in the catalog | Not ordered with registrations, and unknown to a node until its shards are open |
| A log record of its own | Ordered, but the manifest, forced recovery and the survey would each have to carry it past a purge |
| A field of the membership view (chosen) | All of those carry the view already. `MembershipEditor` runs finalization and registration in one order, so no old node enters beside it. |

## One phase or two

The view knows the release with which a member last *registered*. A restarted voter votes, acknowledges and can lead before it registers,
so a rollback can race with `finalize`.

Two phases would close that: announce the version, wait until every member has marked its disk, then activate. It was not built. It needs
every member to be up, and a restored image of a disk would still bring back an unmarked directory, so the checks below are needed anyway.
With them, one phase suffices:

| Check | Without it, failing seeds of `bin/simulate 0 150` (about 45 have upgrades) |
|---|---|
| The sequencer requires support from every member, and from its own process | `FINALIZE_WITHOUT_SUPPORT`: 5 |
| A directory is marked before it stores a view of the new version, and a start checks the marker first | `NO_VERSION_MARKER`: 11 |
| A log refuses such a view if its release lacks support, also an uncommitted one, and the process exits | `UNCHECKED_BATCH_VERSION`: 2 |

The first idea was to mark the directory when the view commits. That is too late: a follower can hold the view and new batches in its
uncommitted suffix, acknowledged, without knowing of the commit. The price of marking earlier is that a `finalize` that never commits can
still end the rollback of the nodes that logged it. The manual therefore says to repeat a command that timed out.

The marker is the name of an empty file. A state file would need a data block on a full disk and a rule for a failed checksum, and every
future release must be able to read it. Version 1 has no marker, so 0.4.0 writes nothing new at its first start.

## What the gate may decide

Nodes see the view at different times, and a transaction can span the finalization. A gate by log position would give one answer everywhere,
but an origin computes index entries before its commit has a position. So the gate only permits writing something new, and what is written
names its own version. The same holds for behavior that no format shows: [two builds lost a write](bugs/mixed-builds-lose-write.md) because they
read different keys. No test detects such a change; `docs/formats.md` lists the rule.

## Tools

A backup cannot take its version from the status that it reads first, because a finalization can commit before its first barrier, and the
copied log then lacks that view. It asks a node that has applied the end barrier. An old archiver may never see the view either: one
unreadable batch makes the whole response malformed. After a failed read it therefore compares the endpoints' status.

`finalize` does not wait for archivers. An old one exits, and the nodes keep its log.

## What the real-process test found

Its first run lost nothing, but 4 connection attempts failed over 14 restarts. A drain refused the clients that had connected and not yet logged
in, and closing the listener reset its backlog. HAProxy redirects only a connection that it could not open. `LoadBalancerTest` had missed both, because
HikariCP connects in the background and retries. A drain now takes the backlog, and waits up to 2 s for those logins. Waiting for the load
balancer's next check instead would have added a fixed delay to every stop. The next two runs had no failure in 34,580 and 31,509 writes, not even at the sequencer's kill, because
HAProxy gives the sequencer no new connections.

## Ways around the log's check

| Path | Found by | Fix |
|---|---|---|
| A move replaced the member's whole descriptor, so a node that moved with the previous release put that release into a finalized view | 2 of about 1,300 seeds; none of the next 4,000, at a later commit | A move keeps the registered release |
| A snapshot can be ahead of the receiver's log and view | Review, then a directed test. No invariant looked at the files. | The source names its cluster version, and the receiver admits it first |
| A successor's log starts after the leader's view, whose offer was ignored if the marker could not be written | Review, then a directed test | The step fails and repeats |

The snapshot's version is in the response and not in its manifest, which is stored, and so would have needed a new format. It is the version of the
source's committed view. Its marker can stem from a finalization that never commits, which must not end another node's rollback.
