# A faulty node must not be worse than a dead one

## Problem

Release 0.2.0 passed 100,000 seeds, yet one firewall rule or one full disk stopped all writes, and killing that node ended the outage. The simulator
repaired every fault before it checked progress, so it could not see a wait that lasts as long as its cause.

## The check

A fifth of the seeds now give one or two nodes a fault that persists, restart others as far as the recovery gate allows, and require progress.

| Condition | Verdict |
|---|---|
| Any write is acknowledged | Too weak. A leader that accepts no connections still commits its own clients' writes. |
| **Every client of every healthy node commits within 60 s, twice** | Chosen. 49 of the first 400 such seeds failed on 0.2.0's consensus. |

The check has two exemptions, added after that count:

- A node whose only broken link leads to a leader that still commits. Either end may be the faulty one, and moving the leader would let a faulty
  node steer elections. That node's clients get no commits until the link or the leader changes.
- The clients of a node with a slow disk or machine begin no new transaction. The 60 s begin again while one of them blocks another transaction, for up to 20 minutes: a slow client may delay others through its locks.
  Without this exemption, 8 of 3,000 seeds with only slow disks and machines fail. In each, others wait for the locks of a transaction, in the worst for 351 s.
  Disk operations of just under 5 s never count as a stall. Adding them up could also take the table locks of large loads on busy nodes, so it was not tried.

## What stalled, and the fixes

| State | Cause | Fix |
|---|---|---|
| The leader accepts no connections | Heartbeats use its outbound connections, and sessions inbound ones | Followers probe it on the connections of commits; [below](#one-signal-for-every-direction) |
| That node wins every later election, if disks are slow | It hears no rival, so it never yields or backs off | Voters probe each candidate, and refuse its pre-votes while the last probe has failed |
| Two restarted voters and a full disk: 39 elections in 77 s | The full voter's vote elected leaders that could not commit, and the gates deferred to them | A voter that takes no entries does not vote. It still answers polls |
| One of three restarts, and another has no free byte | A term was stored in a new file, so the poll failed | Two files, overwritten in turn |
| The only log that reaches the gates' floor is on a voter that cannot stand | Nobody else was eligible | The others [fetch its suffix](#fetching-a-suffix) |
| A full restart with an fsync of 500 ms: 39 s to over 60 s | Each voter below the floor raised the terms again after 3 s | It does so only if no responder reaches the floor |
| A fence takes over 2 s | Its request always timed out | It waits for 30 s, while polls go on |
| A slow voter answers the first poll, and never the second | The second required all responders of the first | It gets the grace period, and then a quorum suffices |
| The open voters seem able to elect a leader, but one cannot send | The gates deferred without end | They defer for the grace period |
| One running node cannot open connections, and the rest restart | Its failed callback failed everyone's check of `--advertise` | For an address that is already a member's, another starting node's callback counts |
| The leader's fsync takes seconds | Presumably its log's cache was full, so that each commit waited for its disk, at too low a rate for leader placement to measure | It hands over after one such wait of 2 s |
| A joiner needs batches that only a node with a hung disk retains | That node kept offering them | It offers no log after 10 s without a finished read |
| A slow node owns published stages | It kept renewing them, and each later load waited 20 s for it | A load that has waited that long takes them over |
| The leader's machine is starved, and the others restart | Its ticks were so slow that it did not step down within a minute, and the gates deferred to it | A leader that hears no majority does not count in a poll |
| The leader dies while it removes a dead voter from four | Its successor needed three of the four | [The dead leader counts](#counting-the-dead-leader) |

The first sketch for the full disk made `isStalled` count across terms. That would have ended the outage after 15 s. But such a vote is never useful: if it is
needed, no majority takes entries.

The first version of the vote files wrote the later one again at each start, to make it durable. `VoteFileTest` lost a term with seed 35, since a torn write also damages bytes that
it does not change. It is now only synced.

### One signal for every direction

| Option | Verdict |
|---|---|
| A follower counts only answers to its own probes | The leader keeps appending, so each pre-vote has an outdated log when it arrives. Followers would have to refuse appends. |
| The leader steps down when it is not probed | A second timeout, with its own false alarms, and the followers' timeout only begins after it. |
| **Each append says how long the leader has waited for a majority's responses or probes** | Chosen. The follower dates the contact back by that much, so one timeout covers all directions. After 75 ms of such silence the leader sends no new batch. |

I first required the *same* majority to answer and to probe. One seed in 1,200 stalled: two gated voters probed without answering, and a third answered without probing.
The two majorities are now counted separately.

### Fetching a suffix

Ignoring the voter that cannot stand would weaken the gate, because its log may be the only one left with a commit. Instead, a voter below its floor copies that log, if it ends at a
later entry than its own.

That equals a late append from the leader of the source's last term, without the acknowledgment. If both logs end in one term, nothing is removed. Otherwise that leader had every entry that
is ever committed in an earlier term, so an entry that conflicts with its log is not among them. The fetching node abandons its own candidacy, and fetches nothing while it has a leader.
This is an argument, checked by the simulator's invariants; the Spin models do not include it.

### Counting the dead leader

A change of voters commits only once [a majority of the previous voters has it too](recovery-gate.md#a-change-that-the-poll-cannot-see), so that their poll finds it. The dead leader
is such a holder under three conditions:

1. It had the change on disk. A leader now syncs before it sends, while a change is uncommitted. That adds one fsync to those few commits.
2. The successor got its last batch from that leader, in that leader's term. It knows that only in memory; a restarted successor is gated anyway, and a fetched batch proves nothing.
3. No leader in between can have replaced the change. That holds if the previous voters other than these two are no majority.

This also covers the step from two voters to three. It does not cover six voters, or a new fifth voter as the successor; those stall only with half of the previous voters down.

## Each fix removed

| Defect | Failing seeds of 2,500, of which 500 have persistent faults |
|---|---|
| `REPEATED_TERM_RAISE` | 27 |
| `UNCOUNTED_PREDECESSOR` | 20 |
| `NO_SUFFIX_FETCH` | 16 |
| `VOTE_WITH_FAULTY_DISK` | 13 |
| `NO_LEADER_PROBES` | 11 |
| `VOTE_IN_NEW_FILE`, `ADDRESS_CHECK_BY_HOLDERS_ONLY` | 6 each |
| `VOTE_FOR_UNREACHABLE_CANDIDATE`, `UNBOUNDED_WAIT_FOR_ELECTION` | 1 each |
| `WAIT_FOR_STARVED_LEADER` | Not run. Before that fix, 1 of 3,000 seeds with persistent faults failed |
| `OFFER_OF_HUNG_LOG` | 0. It was found by one seed of 5,000, which passed with the fix |
| `NO_TAKEOVER_FROM_SLOW_MOVER` | 0. Before that fix, 2 of 50,000 seeds failed; the second also needed the exemption for a slow client to apply throughout the wait |
| `NO_TRANSFER_FROM_SLOW_DISK` | 0. The one seed that prompted it may really have had the slow mover; the wait itself has a test |
| `SHORT_FENCE_TIMEOUT` | 0. It was found by reading. A slow simulated disk did not reproduce it, so its test delays the commit instead |

`FaultyMinorityTest` has a deterministic case for each of the outages that were seen with real processes. With real processes on one loaded machine, writes now resumed 1 s after the sequencer's port closed and 4 s after the restarts
beside a full disk, and a leader was elected 12 s after the first gate opened on disks with a 500 ms fsync.

## A yield before the lock arrives

At `0e563fd7`, 1 of 4,000 seeds with persistent faults failed: `bin/simulate 74460 1`. A transaction on a node whose every disk write fails kept a lock for over 80 s, although it had sent `YieldLocks`.

The first suspect was `LockChains`, but the fault was in the sequencer's `LockTable`. It applied a yield when it arrived, and when a new waiter arrived. A successor in a chain is answered while it is still
queued, so it can yield before it holds the lock. If it then received the lock after every other writer had begun to wait, neither event followed.

The table now also applies the yield when it passes a lock on. With only that change, the seed's log is identical for its first 10.5 s, and the seed passes. `LockTableTest` has the direct case.
