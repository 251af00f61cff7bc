# Old voter sets, and what a node may take from its peers

## Problem

Four faults had one cause: a node trusted something other than its own committed log.

| Steps | Result |
|---|---|
| Images of two voters are restored in a partition, after the cluster has grown to five | A seat was sold twice. After the healing, the real majority adopted the images' view for its higher term, and committed it. |
| An only voter is restored with `rsync`, which keeps the `lock` file | It served alone, and its replica then discarded the acknowledged row. |
| Two of three voters must copy again | Both were demoted, and commits were on one disk. |
| `node rejoin` on a directory that missed its removal, while the cluster is stopped | It resumed its old ID, and then overwrote the request. |

The first is wider than two voters. The recovery gate polls the voters that the logs name, so stale disks of a poll quorum of *any* earlier
configuration pass it. The simulator had not found this because it refused to save an image with exactly two voters.

## Evidence that a directory is current

| Option | Verdict |
|---|---|
| Every leaderless start waits for every `--join` address | Sound, but one dead or decommissioned seed would stop five healthy voters after a power loss. Kept for one and two voters only. |
| A majority of the seeds | With three seeds, the two images are that majority. |
| One or two voters always wait, without any proof of a restart | Sound and smallest. But a single node would wait after each restart for a replica that is gone. |
| A random token in both directories, renewed at each start | Misses an image that was taken during the same run. |
| **The last committed position in the state directory, in a mapped page that is never synced** | Chosen. It costs one store for each batch, and is exact until the next reboot. With three or more voters it is not written, so their commits never touch that volume. |
| **The view's position in the peer list** | Chosen, for any number of voters. It replaces a flag that only knew of one voter. |

The identity of a file is now only evidence *against* a directory: a mark counts only under the boot ID and inode with which it was written.

Three versions were wrong:

- A rebooted voter of two passed if the other held its ID. But the other can hold it from an even older image, in which it was a replica. It now
  reports whether its own directory is proven current.
- A restored replica also waited for its peer list. As the only survivor it then could not run `recover` (`RejoinSimulationTest`). Only voters wait.
- Once the replica had answered, the restored voter relied on the gate's polls, and opened as soon as the replica missed one. The replica's position is now a floor for the gate.

The gate's own wait of 10 s for seeds is deleted.

## Views

A hint cannot be avoided: a joiner or a restarted replica must find the sequencer before it has the log. The rule is now that a hint can route calls and
make a node wait or stop, and nothing else.

- The sequencer and the choice of voters start from the view in the node's own log.
- A newer view is ignored, or dropped later, if the log has passed its position without it, or has assigned more node IDs.
- A log that contradicts the sequencer's is discarded only if a forced recovery lies between them.

Two things still enter the log from hints, each on an operator's word or a member's own: the view of a `recover`, and the new address of a moved member.
Acting on a removal only after the sequencer's rejection was considered, and gains nothing, because the same hint chooses the sequencer.

## The second-to-last voter

| Option | Verdict |
|---|---|
| Its demotion waits until another node can vote | With two nodes that is never, and it would never repair a shard. |
| **It copies as a voter** | Chosen. Its withdrawal from service commits only with its own acknowledgment, so its log is current and is not reset. |

A cluster of two nodes whose only voter has had to copy therefore keeps two voters. The simulator now checks every commit: the voters fall to one only by a removal or a recovery.

## A second cluster

A `--bootstrap` node now also waits while one of its seeds has a peer list or has been called by a cluster. If all seeds are new machines and no member can call
them, every input equals that of a first start. So the shipped configuration no longer has the option, and the manual sets it for one start in systemd's
environment, which no image or reboot keeps.

## What remains open

Three or more whole machines that were a poll quorum of the voters, all booted from images of that time or stopped since then, and cut off from every newer
node, look exactly like that cluster after a power loss.

## Checks

| Rule removed | Random seeds that fail |
|---|---|
| The wait of old images | 8 of 1,500: leader completeness (6), election safety (2) |
| The second-to-last voter stays | 3 of 300 |

With all rules, 5,900 seeds passed. About one seed in twelve restores two disks at once in a cluster with five voters.

One run with five processes forced the second history, by `confirm-move` on both images. After the healing the three intact voters logged the foreign
view, ignored it, and kept serving their rows, also after a full restart. The two images exited with their directories unchanged. In 0.2.0 every node
had exited or taken itself for removed.
