# Storage generations

## Problem

A node had room for one log, and a copy needs the new log first. So a node behind the retention discarded its shards and reset its log before it fetched a byte. A node with a damaged
entry deleted the segment in order to start its copy, and a repair on a full disk deleted the old shard. Each fix added a question to the peers before the deletion
([1](bugs/replica-discards-last-copy.md), [2](bugs/returning-voter-discards-second-copy.md), [3](bugs/log-discarded-on-one-witness.md), [4](bugs/repair-on-a-small-disk.md)), but no answer can promise that
the peer survives the copy. Six expected-failure tests remained.

The same order caused an outage. The copy needed commits (a withdrawal and three barriers), so [a voter that every majority needs](bugs/purged-voter-stops-writes.md) could not copy. Both earlier fixes let it
acknowledge before it had the data, and both lost rows.

## Options

Only the last was built; the others were rejected by reading the code.

| Option | Verdict |
|---|---|
| Rename the old log and shards, copy as before, and rename them back for `recover` | The smallest change. But the voter would have an empty log during the copy, so it would need its demotion, and `recover` would need a rollback that abandons the copy. |
| Download all snapshots, then reset the log and install them | The shards have different cursors, and are usable only once the new log has reached the last one. The old data would be gone before that, and 27 minutes of log would be replayed afterward instead of meanwhile. |
| `DATA/generation-N`, and a pointer | One atomic step. But backups, `log dump`, tests and operators' scripts know `DATA/log` and `DATA/shards`, and every released directory would need a migration. |
| **A second log, store and tail in `log/successor` and `shards/successor`; the live ones stay open** | Chosen. Raft, the gate and `recover` needed no change to keep using the old generation, because it is still the live one. No stored format changed. |

## Decisions

- **The installation is a redo.** One rename commits it, and a start repeats the rest. The log's files are linked instead of moved, so that a repetition finds all of them. Each successor is inside the directory
  that it replaces, because `DATA/log` can be a mount point, and only known file names are deleted, because those directories can hold an operator's files.
- **The barrier is the leader's last commit.** Digests are kept only at barrier records, and a stalled leader cannot append one. So a peer reports each shard's present cursor and digest, and the node
  replays the digest from there to its own cursor, as a repair already did.
- **The log starts at any cursor, and gets its term and voters at the end.** Starting it at the leader's commit point would be simpler, but replicas that return together could not share older snapshots.
- **A live log that has the successor's last entry stays.** That is Raft's rule for InstallSnapshot. It also solves the damaged entry: that voter keeps acknowledging during the copy, so its log must not be replaced.
  The damaged segment then has no pin, and the ordinary rule deletes it. A repair shard by shard was rejected here: the log between the old and the new shard is unreadable, so a copy is unverified when it replaces the old one.
- **The store opens before the registration.** A restarted leader cannot register until the lagging voter acknowledges, and is that voter's only source.
- **The live tail is retried when the build stalls for 5 s.** This replaces the probe before the discard. It is needed for progress only: if the leader dies, the node that returns may have a log but no shards.
- **Without space, wait.** Waiting was [rejected before](bugs/repair-deletes-files-before-replacement.md#limits) because such a node is never repaired. It now names the command that deletes early. A restarted replica that
  could choose replays the log if the copy would not fit.
- **A damaged block fails only its reads.** The store used to close the shard, and verified the damaged file at each reopening, so it never reopened.

## Cost

The worst case needs twice the table files: 4.5 TB of disk for 2 TB, instead of 2.5. A replica that was stopped shares its unchanged files with its source, and needs less. During a replacement the node has twice as
many shards open, and opens the new ones a second time. A damaged entry that one shard needs now replaces all shards, with reuse of equal files.

## What it deleted

`LogSkipper`, `skipTo`, the leader's two RPC methods and five probes that decided on a skip, `ContinuationProbe`, the quorum rule and the second read of a damaged segment, the wait for every member's answer, and the three
paths on which a repair discarded a shard for space. `ShardCopy` no longer reopens anything; `ShardReopener` does so beside it, which also covers the shards in the queue.

## Wrong guesses

- I first planned to resume a successor at once after a restart. Its cause is not stored, though, and after a damaged entry that would have replaced an intact log that an archive needs. The node finds the cause again instead.
- I expected the damaged segment to go as soon as the new shards were open. If it is the last segment, its end moves with the pins, and it never went. It is now ended first.
- I assumed that any leader's shards can reach the successor's log. If the leader dies during the copy, the next one can know fewer commits, and cannot learn them by committing. It offered no shard, and writes
  stopped for good (`commitsSurviveTheLossOfTheLeadersDiskDuringTheCopy`). The request for its commit point now carries the successor's end.
- A repair whose sources all had damage restarted without a delay, about 100 times in the test with three damaged voters. Each snapshot flushed a source, until its compaction read the damaged file. It now
  waits 2 s after three failures. The simulated engine could not reopen without compaction either, so that test had passed by chance.
- A successor that is no longer needed was to stay until the node serves. It would have taken the space that the live generation needs in order to catch up.

## Checks

`DeletionChecker` computes a node's recoverable position from its files before and after each simulated step that removes a segment or a shard; the defect `DISCARD_BEFORE_COPY` fails it.
`SuccessorGenerationTest` cuts the power at each disk change of the installation, and kills the only source with it.
