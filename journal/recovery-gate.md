# The recovery gate

## Problem

Raft assumes that a disk never forgets. In a test with three voters, Ratis elected a leader that lacked 50 committed
entries after one voter restarted on an old copy of its disk. `RecoveryGateTest.losesThatCommitWithoutTheGate` repeats
that with five. A node cannot detect that its disk is old, so every start must be treated as suspect; yet a gate that
only a leader can open would deadlock a full restart.

## Options

| Option | Result |
|---|---|
| No gate | Loses commits, as above. |
| Withhold votes until a leader has caught the voter up | Deadlocks a full restart. Also unsafe by itself: see `APPEND_REFUSAL` below. |
| Crash vectors: every vote and acknowledgment carries the voters' incarnations | Not built. It needs durable, ordered incarnations, which an old disk also forgets, and a change to Ratis's vote counting. |
| A floor, from a committed fence or from a poll that raises terms | Chosen. |

The first sketch withheld votes until the voter *held* the fence. But a log matters to an election only through the vote
restriction, so the voter can vote at once as if its log ended at the floor. One mechanism then serves both paths, and a
half-caught-up voter needs no special state: a second restart just closes the gate again.

## Each rule and its counterexample

`models/check` finds a counterexample when any one of these rules is removed. The five voters are A to E, and X is the one
that is restored. The schedules are shortened to their essential steps.

| `WITHOUT_` | Schedule |
|---|---|
| `GATE`, `FLOOR` | A, B and X commit. X forgets, and elects D together with E. |
| `POLL_QUORUM` | The same, after X has polled only D and E. A poll must share *two* members with every majority: four of five, three of three. |
| `CURRENT_VOTER_LIST` | The same, because X's old disk lists only D, E and X. The list must come from the most advanced answer. |
| `APPEND_REFUSAL` | B, C and X move on to a later term and commit. X forgets the term, and its acknowledgment lets the deposed A commit with E. |
| `FENCE_COMMIT` | The same, because X believed A's word that A leads. Only a commit without X proves it. |
| `TERM_RAISE` | X acknowledges A's entry and forgets. Nobody in X's poll has the entry yet. E then receives it, A counts three, and X votes for a log without it. Responders must first leave A's term. |
| `SECOND_TERM_RAISE` | X votes for A in term 2 and forgets. Its poll sees only term 1 and raises to 2. X votes again in term 2: two leaders. |
| `PRE_VOTE` | The same with A in term 5, which no fixed raise covers. |
| `GRACE_PERIOD` | Two restored voters count each other among four responders, while the one intact holder is merely slow. |
| `REPOLL` (liveness) | The only holder of the most advanced, uncommitted entry answers and dies. No candidate reaches the floor. |
| `GRACE_PERIOD_END` (liveness) | A dead voter blocks a full restart forever. |

**The wrong guess** in the sketch was that raising terms suffices. A vote from the forgotten disk can be for a term that no
responder has seen. What bounds that term is the pre-vote, but only if voters durably adopt the candidate's term before
granting it, which Ratis's pre-vote does not do. With that change, a vote in term t implies that a majority had t - 1, so
the poll raises terms to the highest seen plus two. Ratis's forced election, used for transfers, would also break the bound
by retrying in ever higher terms; with its timers disabled it runs one round.

## What was checked

| Case | States | Result |
|---|---|---|
| A follower restored; two elections, one opening | 19.9 million | verified |
| The leader restored; two elections, one opening | 22.8 million | verified |
| A follower restored; one election, two openings | 2.2 million | verified |
| Two followers restored; one election, two openings | 8.3 million | verified |
| Two followers restored; two elections, two openings | 440 million | no violation, but a bit-state search that was stopped unfinished |

`RandomFaultTest` ran 120 faults for each of seeds 11 to 13 without a violation: restarts, restored disks, damaged files,
partitions, transfers, demotions and replacements, under load.

The model has a fixed voter set, and its first poll is one atomic step. Changes of voters are covered by `VoterChangeTest`,
`RandomFaultTest` and the simulator.

## What the simulator added

The rules above moved unchanged from the Ratis adapter to the [own core](raft-core.md). Once the simulator ran them, it lost no commit, but
found waits without end that the fixed voter set of the model cannot have. Each now has a test that failed before.

| Seeds | State | Fix |
|---|---|---|
| 1 of 1,600 | Only the new voter has the change that adds it, and the old leader is gone. A gated voter polls its own configuration, and waits for the old leader. | It also polls whoever has asked it for a vote. |
| 1 of 1,600 | Two open voters are a majority of the newest configuration, so the gated third does not poll. But their own logs have the older one, of four. | A possible winner is judged by its own configuration. |
| 2 of 20,000 | A follower behind the start of the leader's log answers, which keeps the leader in office. The current voters are gated, and wait for a fence that cannot commit. | A leader that has been unable to commit for 15 s counts as none. |

A review added the only voter, whose poll had asked nobody. It now polls the replicas, which can know of later commits, and gives an unanswered
`--join` address the grace period. That exposed one more fault: after `recover`, a lost voter that returned with its discarded commits would have kept the
gate closed. Responders from before the last recovery no longer count for the committed position.

## Limits that remain

- The floor of a poll can be replaced by a lower one. If two voters are old and the only intact holder dies after
  answering, the second poll loses its commit. That is three faulty voters of five, and no rule can tell it from the
  `REPOLL` case. As a further defence, the gate stays closed while any responder's change log or membership view is
  ahead of the best Raft log.
- Three voters tolerate one failure, so with one down, a restart of a second waits for the first.
- A disk from when its node was the only voter, restored while cut off from every `--join` address for over 10 s, elects itself. Nothing on that
  disk knows of another voter, and waiting forever would stop a single node whose planned peers do not exist yet. [The start policy](identity-evidence.md#an-image-of-an-only-voter) later closed this.

## Knowing that a change is committed

A poll needs a quorum of the previous voters too, until the change is known to be committed. That knowledge was a node's commit position, which
reaches the disk every 500 ms. So equal logs disagreed, which made [two seeds](simulator.md#100000-seeds-at-30f881e) wait forever, and a full restart could wait for a node that
`node remove` had already stopped.

| Option | Verdict |
|---|---|
| Infer the commit: a majority of the new voters has the change, and their logs end in its term | Unsafe. A later leader can have sent it to them, as in figure 3.7 of the dissertation, and a third can have replaced it and committed. One old disk then hides that. Their current terms would tell, but the poll itself raises those. |
| Write the manifest at once after such a commit | Shortens the window, but nothing orders it before the next commit. |
| Take the sequencer's next membership view as proof | A view's voters can equal the new ones before the commit, if the removed voter is no member any more. |
| **The leader repeats the voters once they are committed** | Chosen. A fence now waits for a change in progress, so every `VoterChange` but a term's first proves that the earlier ones are committed. It costs one record for each change and each term. |

For the one commit before that record, the polls were made consistent. Of equal logs, one that knows of the commit counts. While any responder does not know, the
gate asks all members, as `recover` does. The second poll asks everyone who answered the first. The Spin models have fixed voters, so they are unchanged.

**One wait remains.** Of three voters, the leader dies while only the fourth has the change that adds it, and another voter restarts. An earlier version opened
the gate with the fourth's help. That can be proved safe here, from the term of the voter that kept running: it shows that no later leader exists. But the
second poll destroys that evidence, no model covers the argument, and one millisecond earlier the same cluster must wait anyway, with one of three
voters down and another possibly old. `ElectionTest.recoversWhenOnlyTheNewVoterKnowsOfItself` therefore still expects a wait.

## A change that the poll cannot see

One of 6,000 seeds lost a commit. Voters 1 and 2 added 3, and 1 and 3 committed that while 2 was cut off. Node 1 returned on a disk from before the change, with 3 cut off.
Both of the two voters answered its poll, and neither knew of a third. That is two faulty voters of three, so the cluster should have waited.

The poll's quorum shares two members with every majority of *its* voters, but only one with a majority of the next ones, if their number was even: 2 to 3, 4 to 5, 4 to 3 and 6 to 5. The
earlier 200,000 seeds missed it, presumably because they restored no image from before the third voter, and four or six voters last only a moment. A test then lost a commit for 4 to 3 as well.

| Option | Verdict |
|---|---|
| With an even number of voters, poll all of them and all replicas | Any dead replica would then block a restart. |
| Commit an announcement of the change first | It must outlive the commit position, so it needs a field in the manifest, and a rule to withdraw it. |
| Commit the change with both majorities, and send a removed voter nothing | The leader's death during a removal from four voters would stop writes, although three run. |
| The same, and send it everything | It could have the longest log without being allowed to stand, which is an old deadlock. |
| **Both majorities, and a removed voter gets what a majority of the new voters has** | Chosen. No later leader can lack those batches. The removal takes a second round trip only if the remaining voters do not suffice. |

A committed change is now on a majority of the previous voters, so their poll finds it. Elections still count only the new voters. A change to one voter is exempt, as it is for polls.

Two limits follow. If the leader dies within that one commit of removing a dead voter from four, its successor needs three of the four, and waits although two of the new three run. [That is fixed](faulty-minority.md#counting-the-dead-leader).
And an image from a moment with two voters, restored together with its stale partner while the later voters are cut off, can still elect a leader.

13,000 seeds passed with this rule.
