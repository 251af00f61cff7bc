# A majority that needs purged batches

The skip has been replaced by [storage generations](storage-generations.md).

## Problem

A voter behind the retention of all logs copies the data again, after its demotion. The demotion is a commit. If two of three voters are that far behind, for
example one after a long pause and one on an old disk, nothing commits, although every node runs and nothing is lost. The cluster waited for
`recover`, and [the simulator's](simulator.md) liveness check had been weakened to allow that.

## Options

| Option | Verdict |
|---|---|
| Keep the log that any voter needs | Not built. It would also save the copy. But a three-node cluster would fill its disks for a dead voter, and the pin must yield to a full disk, so the case remains. So does a log that starts late, on a new voter. |
| Copy without a sequencer | Not built. A copy needs a committed barrier, twice, and would put a joiner in the quorum for hours. |
| Run `recover` automatically | Not built. It is lossless only if every voter has answered, and it changes the history's number, which ends all open transactions. |
| Reset the voter's log, as for a copy | A reset closes the gate and forgets the voters. It would need a poll and an election, and the voter could then misreport its previous voters. |
| **The log skips to the leader's commit point, with its term and voters** | Chosen. It is Raft's InstallSnapshot without the data, with the same rule for what may be discarded, so the gate stays open. |

The voter then acknowledges its own demotion, and copies as any replica does.

## Limits

A voter without data must not stay in a majority: its log would be purged in turn, and a commit would then be on one disk. My first version skipped whenever the leader
was stalled. With the third voter down, it could never have been demoted. So the leader offers a skip only if the other voters answer, or a replica can take over. Otherwise
the cluster still waits, and `recover` loses nothing.

A crash inside the skip leaves [the old log or the new one](bugs/crash-inside-log-skip.md).

## Result

Three processes with `--log-retention 1MiB`, one run on a busy machine: one voter was stopped for 400,000 rows, another was restored to a copy from before them, and all restarted. The first
write succeeded after 25 s, of which 15 s are the leader's stall timeout, and all nodes served equal data after 32 s. A demoted node is no candidate for 30 s,
so the leader is the only voter meanwhile.
