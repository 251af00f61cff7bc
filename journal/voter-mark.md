# The voter mark

## Problem

The [recovery gate](recovery-gate.md) took every start for a possible rollback of the disk. A stress test (by a model) showed the price:

| Steps | Result in 0.3.1 |
|---|---|
| One of three voters is dead, or two of five, and another restarts | No commit until `recover` (50 s observed) |
| A power loss, after which one of three, or two of five, never return | The same. All eight waits ended with `recover`, and none had lost anything |
| A dead voter's replacement restarts during its promotion | No commit for 70 s, although two of three voters never stopped |

And a copy of an only voter on another machine [committed beside its original](bugs/replaced-machine-keeps-voting.md).

Evidence against a rollback existed, the *commit mark* in `/dev/shm`. But it was written only with one or two voters, only by a process that already knew
its directory to be current, and specially after `recover`. It had the committed position, which says nothing about votes or about acknowledged entries that a follower does not know to be committed.

## Design

One record, the *voter mark*, replaces it: the vote in memory, the gate's floor, and the last synced entry. The Raft core writes it before it uses any of them in an answer.
It exists exactly when a gate has been open, for any number of voters, so `CommitMarkWriter`, its three states and the recovery listener are gone. The start policy reads the same mark.

| Start | Evidence | Peers must confirm |
|---|---|---|
| In the same boot | The exact mark, and a log that reaches it | A majority knows of no later start of the ID, and of no `recover`; one of those voters has opened its own gate |
| After a clean stop and a reboot | The mark's copy in the data directory | Every witness of the stop grants its token, once |
| Any other | None. An operator's `confirm-disks` makes the voter count as *current* | The ordinary poll |

The poll has one new rule: a responder with an open gate and a log that reaches its floor is current, and one current responder in every majority is as good as two that may be old.
That alone ends the wait of the restarted replacement: two of four voters are current, and two of the previous three. The command only sets that flag, so it reuses the poll's term raise,
its floor, and its comparison with the commits that replicas know.

## Options

| Option | Verdict |
|---|---|
| A mark only at a clean stop | Nothing on the commit path, but SIGKILL and the OOM killer would still need an operator. |
| A mark with the log's last entry in memory | After a kill under load the disk is behind it. The mark needs the term at the synced position, which `LogState` now has. |
| The highest entry ever acknowledged | A later leader can truncate it, and the log then never reaches the mark. The mark follows the synced end down too. |
| Open at the mark's entry as a floor, even if the log is behind it | Safe by the floor's own argument, and more available. Rejected because P6 says that an old disk catches up *before* it votes. |
| Require the vote file to reach the mark | A kill between the mark and the fsync would close the gate. Adopting the mark's vote is exact, and also covers a term that [a failing disk kept only in memory](bugs/failing-voter-blocks-gate.md). |
| Open at once, without asking anybody | The mark is exact only for this machine. A copy can have run elsewhere; and two former voters would elect each other before the survivor of a `recover` had answered. |
| A clean-stop file without witnesses | Every image of the stopped machine has it, and that is when images are taken. |
| A token that any majority can grant | Among three voters, the two majorities of two starts share only the restarted voter. The file therefore names its witnesses. |
| A token that each start announces itself to revoke | A fence would first need a poll of a majority. The leader is a witness instead, and revokes at each fence. |
| A second fsync on another device for each commit | The only local evidence after a power loss. It doubles the commit's fsyncs, and a whole-machine image defeats it anyway. |
| A confirmation that opens each gate at its own log | As etcd. It would skip the comparison with the replicas, and trust a damaged vote file. |

## Restarted voters must not accept only each other

The first version needed only a majority of acceptances. A fault test (by a model) killed two of three voters, ran `recover` on the third, committed, paused it, and restarted the two in the same boot.
They accepted each other's marks, acknowledged writes after 11 s, and later deposed the survivor, whose commits were lost. 0.3.1 had waited and lost nothing.
The wrong guess was that 500 ms for a rejection would do. For the two, that start is identical to one beside a dead voter, so neither may resume.

| Option | Verdict |
|---|---|
| Document it | A loss that the previous release did not have. |
| An accepting voter has run, with an open gate, since before the marked process ended | Safe. Without clocks, the mark would have to name its peers' processes, which changes its format. It also refuses a voter that a poll has opened since. |
| An accepting voter's process has opened its gate | Chosen: one boolean in the response. |

The argument is an induction. If every voter of the old history is stopped at the `recover`, or learns of it, then the first gate to open again in that history has no such acceptance, and no leader for a fence.
It needs a poll, as in 0.3.1. The responder's term must be in the mark's history, because `recover` opens the survivor's gate before its view changes. The witnesses of a clean stop always qualify, since their tokens are only in memory.

The cost: after a kill of all running voters at once, they need the poll, which takes over a second, and beside one dead voter of three or two of five, `confirm-disks`.
A voter that runs through the `recover` without learning of it can still accept the marks of the others; the [fault model](../docs/guarantees.md#fault-model) lists what remains.
`models/voter_mark.pml` is unchanged. It has no `recover`, and the rule only removes behaviors, so its safety results hold. `MARK_WITHOUT_OPEN_GATE` shows the failure in the simulator.

The former voters depose the survivor because they adopt its term from any refusal or append, and then elect each other in the next one. A history is only a range of terms, so their logs then count as the newer ones of the survivor's history.
Two refusals were considered and not built. A voter whose term is in a later history than its log could decline to stand; but a `recover` that fails after its term raise leaves that term without any log, and then nobody could stand,
while `recover` refuses because a poll suffices. Ignoring such a term in responses leaves the appends and polls, and would exclude the node of that failed `recover` for good. A fix needs the history's identity in the vote request.

## Each rule and its counterexample

`models/voter_mark.pml` has three voters, and shares Raft, fences and polls with the gate's model. X restarts.

| `WITHOUT_` | What goes wrong |
|---|---|
| `BOOT_CHECK` | A machine image brings its own old mark. |
| `MARKED_ENTRY`, `MARKED_VOTE` | X's old disk forgets an acknowledgment, or a term and vote. |
| `MARKED_FLOOR` | X restarts before it has caught up to its floor, and so loses that. |
| `SINGLE_CLAIM` | X boots, commits, and boots again from the image of its stop. |
| `ALL_WITNESSES` | The two boots claim the token from different witnesses. |
| `LEADER_AS_WITNESS`, `REVOCATION_BY_FENCE` | The first boot opens by a fence in the same term, and the token stays valid. |
| `TOKEN_TERM` | It opens by a poll or under a later leader. |
| `REVOCATION_BY_MARK` | X first restarts in the same boot, without asking any witness. |
| `TRUE_CONFIRMATION` | The operator confirms a restored disk. |
| `CURRENT_VOTER_IN_EVERY_MAJORITY` | In `recovery_gate`, with four voters: one current responder is too few. |

The first version of the model had 82 million states and took 286 s. Clearing what no later step reads, and checking clean stops separately, left 0.9, 9.7 and 8.6 million for the three kinds of start.
With one election it was ten times smaller still, but three of the variants then had no counterexample, so that bound would have proved too little.
The models have fixed voters. A witness must have the same voters as the stopping node, and the leader revokes all tokens when a change commits; that is argued, not modelled.

## Results

| Case, with real processes under load | 0.3.1 | Now |
|---|---|---|
| Rolling restart, one of three or two of five dead | Until `recover` | Longest gap 2.9 and 2.8 s, which includes the stop and the start of a JVM |
| The replacement restarts during its promotion | Over 70 s | 3.0 s |
| Power loss; one of three, or two of five among seven nodes, never return | Until `recover` | `confirm-disks`, with the same voters and no lost write; 9 and 14 s from the start of the command |

Those are single runs on a machine with a load average above 50. Polls that wait 2 s for the silent voters make up much of the last row.

Each log fsync of a voter is followed by one write of the mark: 2.2 us of CPU time, or 3.8 us with the second file in a state directory on another device (300,000 writes, three runs each).
There is no further fsync or message. A store into a mapped page would be cheaper, but [ends the process if the file is truncated](bugs/truncated-commit-mark.md).

The simulator's `progress` invariant now allows every restart beside a faulty minority, and its operator runs `recover` only without an intact majority.
A simulated power loss now deletes the mark. One seed then reached the documented wait of a rebooted only voter for a lost member, so the operator confirms that too.
Of 300 seeds, `IGNORED_DISK_CONFIRMATION` fails 3, `MARK_WITHOUT_ENTRY` 1 and `NO_STOP_FILE` none. Such rates are too low for CI, so directed tests detect most of the new defects.

`models/check` took 444 s of user time before, and 554 s with the 17 new cases after a first trim. Searching only one of each set of symmetric elections brought it to 409 s.

## The only voter

Its directory now records the machine on which it last ran. `/etc/machine-id` is no evidence, because a disk image has it. The system UUID is readable only by root, so the permanent addresses
of network devices count too. An only voter resumes by itself if the boot ID or one of those matches. If they differ it waits for `confirm-move`, even without other members:
sparing a single node would have left the known loss in place for it. Where there are none, a single node resumes, because each reboot of a container's host would otherwise need an operator.

## Limits

- A run of the same ID on another machine is known to the peers only once its start record has committed. Until then, a restart of the original by its mark is as safe as a pause of the original.
- A voter that is killed between the commit of its own start record and its receipt looks as if it had run elsewhere. Its next start beside a dead voter needs the command.
- A voter behind the retention needs a majority of the voters in its own log, which can be an [old configuration](bugs/no-leader-after-disk-losses.md).
- `confirm-disks` and `recover` cannot revoke a token at a witness that is cut off. If that witness returns with its term unchanged, an image of that clean stop opens once.
- A clean reboot needs all witnesses, in their term. If one dies or restarts meanwhile, and the rest are no majority, the command is needed.
