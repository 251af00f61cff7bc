# Origins that count the majority

## Problem

On twelve 4-core VMs the sale's peak is set by latency: 768 writers, so each millisecond off the mean is worth 6%. A commit crossed the network four times:
origin, sequencer, follower, sequencer, origin. A hop costs 2 to 3 ms under load. [The model](commit-path.md#the-model-on-these-machines) gained 4 to 11% when followers
told the origins directly, and I had left that unbuilt because of its packets and its second commit rule.

## Design

The origin receives **a copy of the response that the follower gives the leader**, and applies the leader's rule to it. An origin that gets an
acknowledgment late is then the same case as a leader that gets it late, which Raft and the recovery gate already cover. The follower's role did not change.

| Question | Chosen | Rejected |
|---|---|---|
| The sequencer's vote | Its reply, sent after its own fsync. That is also after the appends have left | A reply at the seal and a vote later: one more packet for each origin and batch |
| Which voters | The committed ones, sent with each response. No reply is early while a change is uncommitted | Counting in two configurations, for a few milliseconds a day |
| Which term | Only the session's | Any later term: its log can have another batch at that position |
| How a follower reaches an origin | It holds 16 polls, renewed eight at a time | A call for each notification doubles the packets; the transport has no one-way message |
| Which origins | Those with commits in the batch, decoded during the fsync | A list in each append, which would change consensus and its messages |
| Which followers | The origin polls all for 32 of every 512 decisions, and keeps the two that were most often in time | One spare follower, or all: see below |
| A late follower | Every response has the committed position, and a silent session gets one within 10 ms | A second reply for each commit |
| A lost session | Undecided commits take the existing scan of the log | |

## Result

Twelve VMs with TLS and 64 writers each, closed loop. A temporary build switched the variants in the running nodes every 5 s, under one leader. Seven samples each,
six for the last row, in the order of the run. The first round was still warming up. Times are means in ms; a commit's is from its request to its outcome at the origin.

| Variant | 1,000 txn/s | Mean | Commit | Sent to outcome | Notifications a second |
|---|---|---|---|---|---|
| The sequencer counts | 33.7, 39.4, 41.2, 39.8, 36.7, 42.3, 39.1 | 38.9 | 14.3 | 12.6 | 0 |
| Origins count, all four followers notify | 26.0, 41.7, 44.0, 43.0, 44.3, 40.6, 39.5 | 39.9 | 12.9 | 11.0 | 8,800 |
| Three notify | 37.3, 44.0, 44.9, 39.2, 38.6, 43.1, 45.3 | 41.8 | 12.4 | 10.5 | 7,100 |
| **Two notify** | 37.1, 46.3, 43.7, 41.7, 40.2, 44.7 | 42.3 | 12.3 | 10.5 | 5,200 |

So the gain is 2 ms, or 7 to 9%, and the samples overlap. I had expected a spare follower to hide slow ones. It hid nothing: with two, 4% of the early replies were
decided by the sequencer's next response instead, and the means are equal. The extra packets do cost: the leader's quorum took 5.7, 6.0, 6.3 and 6.8 ms with none, two, three
and four notifiers. A lone client was not measured.

## The cost: strict reads

The read index must cover what an origin may have acknowledged, which is everything that the sequencer has answered early. The reader waits until that is committed and
applied. On the VMs a strict snapshot went from 6.8 ms (5.8 for the index, and the wait for apply) to 11.9. In the sale 4% of the transactions pay that, and all gain 2 ms.

| Option | Verdict |
|---|---|
| Ask the followers what they have acknowledged | Not built. It needs three of four followers instead of two, and saves one hop at most |
| A heartbeat for each commit | Not built. It doubles the leader's appends, and saves half a batch interval |
| **A follower commits the batches that its own origin has counted** | Chosen. It learns of the commit when the leader does, not an append later, for no packet |
| **No early replies while strict reads are frequent** | Chosen. A read loses up to two hops and a commit gains one; the limit is one read for four commits |

The follower commits no further than the sequencer's last early reply, because the read index covers no more. It helps only below followers that have clients. In simulated
time (12 nodes, 1 ms a hop, eight seeds) a strict snapshot took 4.9 ms when the sequencer counted, 6.8 when origins did, and 5.4 with this change. From that I expected it to
remove three quarters of the cost. **On the VMs it removed about a third.** That was a second interleaved series, on a cluster that was warming up throughout; the rates are its last three samples.

| Variant | 1,000 txn/s | Read index, then wait for apply, in ms over all samples |
|---|---|---|
| The sequencer counts | 43.6, 44.5, 45.4 | 6.5, then about 1.2 |
| Origins count | 45.8, 49.0, 47.9 | 12.5, which includes apply |
| And followers commit what they counted | 47.6, 49.1, 45.6 | 10.6, which includes apply |

It gains no throughput, and is kept for the 2 ms of each strict read.

A read index can now be a position that is never committed. If the session ends first, the read asks the next sequencer. My first two tests of that could not fail: in one the
commits were sent again and filled the log, and in the other the only read met a late voter and took the fallback.

## When it is off

On loopback a hop costs less than the packets. The sequencer replies early only while four in five batches commit at least 1 ms after its own fsync. A mean
would have been misled by a busy machine: with six nodes on one host at a load average above 100, commits took 1.9 ms on average, and 0.1% were counted by origins. On the
VMs it stayed on, for 91% of the commits; most of the others came from the sequencer's own clients.

## What gained nothing

The same series, with the sequencer counting:

| Change | 1,000 txn/s | Verdict |
|---|---|---|
| None | 38.9 | |
| Eight held calls instead of three | 38.9 | I guessed that replies waited for a call to answer. That happened twice a second |
| That, and calls phase-locked to arrive 0.6 ms before a seal every 2 ms | 40.0; with origins counting 42.3 against 41.7 | The wait for the call fell from 1.7 to 1.3 ms, and that for the batch rose from 1.0 to 1.3. Within the noise |

Pure TCP acknowledgments were 15 to 19% of the segments on the sequencer's incoming peer connections, and 3 to 4% on SQL connections; I left them. The leader relays no tail, and its
replies already follow its appends.

## Checks

The simulator's model knew a commit only once a node had published it. Now an acknowledgment also commits its batch, so that losing it violates leader completeness. Half of the seeds
always reply early, and the others decide as the product does. `OriginQuorumTest` cuts single links.

| Defect | Failing seeds of 1,000 |
|---|---|
| None | 0, of 3,000 |
| `ORIGIN_COUNTS_MINORITY` | 12 |
| `READ_INDEX_WITHOUT_EARLY_REPLIES` | 40 |
| `ORIGIN_COUNTS_OTHER_TERM` | 0, and 2 of 1,000 in earlier runs. The origin must hear the new term's followers before its tail shows that term, so `CommitPathTest` constructs the case |

No process test reached this path, because it is off on loopback. `EarlyReplyFaultTest` delays the peer links by 4 ms, and waits for the metric to rise before each fault.
I ran it once with each of two defects on all nodes. `ORIGIN_COUNTS_MINORITY` lost ten acknowledged rows, and the test failed. **It passed with
`READ_INDEX_WITHOUT_EARLY_REPLIES`.** The likely reason is that all links have the same delay, so the sequencer learns of a commit when the origin does, before a read can ask it. That rule
still depends on the simulator.

`OriginQuorumTest.followerPublishesWhatItHasCountedAndStrictReadsCoverIt` passed with its one seed, and failed with 2 of the first 60. The product was wrong twice.
A follower that counted the majority before its own append arrived forgot that count. And a follower chose whom to notify before its fsync, so it missed an origin whose first poll came during it.
Either only left the commit to the sequencer, whose links that test cuts: a delay, never a wrong answer. With both fixed, 400 seeds pass, and the test runs 60.
