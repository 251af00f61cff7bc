# From 20,000 to 40,000 transactions a second on twelve 4-core machines

## Problem

At `ad44e99`, 12 nodes held about 20,000 txn/s of the sale with a p50 of 18 ms, and fell into a backlog whenever the
sequencer's node compacted. The machines are 4-core AMD EPYC VMs whose traffic passes through user-space tunnels.
They differ in speed by up to a factor of 2, and **each restart elects another sequencer**, so runs with a restart between them
are not a clean comparison. Most figures below are single runs on 3.3 GB of data; none is the three alternating runs that
a firm claim needs. Current results are in [figures-0.2.0.md](figures-0.2.0.md).

## Roofline

CPU per stage at about 40,000 txn/s, from `/proc` on a follower and on the sequencer's node:

| Stage | Cores | Unit cost | Limit by itself |
|---|---|---|---|
| SQL execution (3,300 txn/s a node) | 0.5 to 0.9 | 160 to 270 us a transaction | about 110,000 txn/s with 2 cores a node |
| Protocol and origin loops | 0.2 | 60 us a transaction | 400,000 with a core each |
| Decoding submissions (`peer`) | 0.27 | 7 us a transaction | 300,000 on two threads |
| Conflict check and batch encoding | 0.28 | 7 us a transaction | 140,000 on its one thread |
| Raft, on the leader | 0.2 | 0.6 ms a batch | not binding at 330 batches/s |
| Apply into the write buffers | 0.13 | 0.8 us a row | 300,000 on one thread |
| Drain, flush and compaction | 0 to 0.9, in bursts | | |
| Tunnels, on a follower | 0.65 | 70 us a packet | |
| Tunnels, on the sequencer's node | 1.2 to 1.3 | 60 us a packet, 21,000 packets/s | about 35,000 packets/s each way |

No stage is near its limit. **The limit is Little's law**: 768 writers at 40,000 txn/s must average under 19.8 ms (the slow
3% have their own connections). A write needs three round trips of about 2.5 ms (client, sequencer, quorum), an fsync of
0.7 ms, half a call interval and half a batch interval (3.3 ms together): 11.5 ms. The 7% that read a seat map, lock
an order or use `SKIP LOCKED` make three exchanges with the sequencer, and add about 2 ms to the mean. That leaves 6 ms for about
17 thread wake-ups, each of which waited 0.1 to 0.4 ms for a core on the sequencer's node (`schedstat`), with 25% idle.
So each millisecond is worth 6% of the peak, and the work was to remove waiting from that one node.

## Wrong first guess: the generator

One 8-core client machine stopped at 26,100 txn/s with its tunnel process at 0.92 of its one thread. That looked like the
whole answer, but four generator machines then gave 24,000. Both limits were real and happened to coincide. All later runs
use four generators.

## Changes

Temporary timers recorded propose-to-commit, submit-to-reply and whole-message times, and a file changed the settings of the
running nodes every 10 s. That keeps the sequencer on one machine. "Messages" are client requests served by all nodes under
overload, about 1.16 for each write.

| Change | Before | After | Comparison |
|---|---|---|---|
| The sequencer paces origins at 5,000 calls/s and batches at 400/s ([commit-protocol.md](commit-protocol.md)) | about 25,000 txn/s | about 36,000 | Restart; a few unrelated commits too |
| 3,300 calls/s | 41,026 and 40,582 messages/s | 44,243 | Same process |
| Heap touched at start, 4 batches in flight, 3,300 calls/s | young pauses of 23 to 27 ms on voters | 8 to 21 ms | Restart |
| Tenuring threshold 1, pause goal 5 ms | 8 to 21 ms, about 1.5 a second | 6 to 10 ms, 2.5 to 4 a second | Restart |
| SQL, flush and JIT threads at nice 5 (Shenandoah) | 33,085 and 36,180 messages/s | 40,315 and 43,356 | Same process; the first was still compiling |
| The same with `SCHED_BATCH` (G1) | 46,550 and 44,755 | 43,579 (compacting) and 48,687 | Same process |

- **Pauses.** A voter promotes its cached log, about 14 MB a collection. With an untouched heap those regions fault in during
  the pause, and a VM's faults are slow; that is the likely cause, since touching the heap halved the pauses and non-voters paused
  for only 7 ms. With a 5 ms goal G1 shrank eden to its minimum, and the fixed cost (waking and ending four workers) exceeded
  the 1 to 2 ms of copying. So the goal went back to 10 ms. Pre-touching delays a node's start, so heaps under 1 GiB skip it.
- **Priorities** can move the waiting to the sequencer's own clients, a twelfth of all. Their p99 was 52 to 68 ms without,
  46 to 57 ms with nice 5, and 52 to 87 ms with `SCHED_BATCH` as well. The product uses plain nice 5. Compaction went from nice 10 to 12 to stay below it.
- **Four batches in flight** and **huge pages** were never measured alone. With two in flight, a commit of 5.1 ms allows only 390
  batches a second, which is the intended rate, so every slow commit delayed the next batch.

## What failed

| Option | Result |
|---|---|
| ZGC | No pauses, and submit-to-reply p99 fell from 41 to 27 ms, but the peak stayed (41,000 messages/s). It commits `-Xms` through shared memory: 2.2 s of system time before `main` on the build machine. |
| Generational Shenandoah | 36,000 to 40,000 messages/s where G1 gave 45,000 to 46,500, with the same sequencer. |
| 100 us time slices for commit-path threads | Run-queue waits did not change. |
| `SCHED_FIFO` for them | Waits fell from 150 to 11 us and the median commit from 5.1 to 3.5 ms, but the node's own clients had a p99 of 121 ms. It also needs privileges. |
| `SCHED_IDLE` or long slices for compaction | No difference beyond noise. |
| Batches every 1.6 ms, 6 in flight | 39,891 messages/s against 41,000: more packets made each commit slower (6.6 against 5.8 ms). |
| Batches every 3.5 ms | 43,137 against 44,243. |
| Sealing a batch when most origins have answered the last one | Not built. With arrivals spread over 1.5 ms, the late third waits a whole period, so the mean wait falls only from 1.5 to 1.3 ms. |

Sending no clients to the sequencer gave 49,000 to 51,000 messages/s against 45,000 to 48,700, with 792 writers on 11 nodes.

## What the long runs showed

- **30 s runs flatter.** 40,000 txn/s held in every short run, and for 400 s of the 10-minute one. The remaining 200 s averaged
  34,700. Samples of the sequencer's node showed up to 0.7 cores of compaction then, but also samples with almost none, so slower reads of the
  growing tables or a slower host may have contributed. At 95% of the peak, a backlog drains twenty times more slowly than it forms.
- **Long statements starved a node.** A read benchmark started while four checkers still scanned `audit` on each 4-core node, and
  requests there timed out after 30 s. One local node with four processors reproduced it: behind six `generate_series` queries, no
  `INSERT` finished within 5 s. A long statement called `Thread.yield()`, which evidently never let a carrier reach the queue of newly started
  threads. Parking for 20 us after each 2 ms fixed that case, but not the case of six queries on two
  processors: the queue of woken threads never emptied, and a carrier stays with one queue. Now all long statements together get 85% of the processors, paced in
  2 ms slices, so that queue drains whatever their number: behind 46 such queries on two processors, the `INSERT` took 50 ms. This was tested on one machine only, and its cost to bulk loads was not measured.

## Second round: where a write's 17.7 ms go

Timers on twelve machines under the closed-loop sale, at 43,300 txn/s. Means, for a node that is not the sequencer:

| Step | ms | Floor |
|---|---|---|
| Client to node and back | 2.7 | One round trip |
| Waking the session and executing | 0.5 | |
| Waiting until the node has applied the session's previous commit | 0.3 on voters, 0.5 to 1.2 one level down | 0 |
| Waiting for the next call to the sequencer | 1.6 | |
| Origin to sequencer and back | 4.0 | One round trip |
| Waiting for the next batch | 1.5 | |
| Quorum, with an fsync of 0.8 | 4.5 | One round trip and the fsync |
| The extra exchanges of the 7% that need them, averaged over all | 2.1 | |

A ping between the same machines takes 2.1 to 3.3 ms, loaded or not, and 0.3 to 1 ms more with 14 KB. So the floor of this design is about 11 ms, or 70,000
txn/s from 768 writers. Settings were switched in the running nodes every 10 s; three or four samples each, in txn/s:

| Option | With | Without | Verdict |
|---|---|---|---|
| Seal a batch when the previous one commits, so that the commit index travels at once | 46,200; 43,900; 42,100 | 48,800; 44,200; 43,000 | The wait for the session's commit fell from 0.8 to 0.5 ms. No gain. |
| Origins call when a reply arrives, which saves acknowledgments | 43,000; 43,900; 39,300, with the row above | The same | No gain. |
| That, and the commit index sent at once | 44,200; 44,200; 42,700 | The same | The wait fell to 0.2 ms, for 1,200 more heartbeats a second. No gain. |
| Calls twice as often | 38,800 | 39,800 (one sample each) | 0.5 ms less waiting, 0.2 ms more in the quorum. |
| Reno instead of the machines' BBR on commit and log connections | 39,800; 46,600; 41,800; 43,600 | 44,700; 47,200; 45,500; 46,400 | I suspected pacing, but BBR's rate was 2 Gbit/s. |
| Origin, consensus and tail loops on their connections' threads | 42,300 to 48,800 | 39,800 to 42,800 | A restart lay between, and hosts vary by as much. Kept because it removes handoffs; **the gain is not demonstrated**. |
| The sequencer's loop there too | One thread at 0.46 cores | Two at 0.27 and 0.23 | Not kept: that thread would saturate near 90,000 txn/s. |

The pacing is at a flat optimum: every packet saved is paid for in waiting, and the reverse. What did matter was which machine leads (up to 57%;
[leader-placement.md](leader-placement.md)), compaction ([compaction.md](compaction.md)) and reads ([sql-read-path.md](sql-read-path.md)).

Not built: an autocommit `SKIP LOCKED` that first tries as an ordinary validated write, and locks only after a conflict. It would save 18 ms on 3.5% of the
writes, about 4% of the peak, which is less than these machines can resolve.

**Dead members lengthen the tail.** With 20 dead replicas still in the membership, restarted nodes were placed below them in the relay tree, and fell back to chains of
siblings. The wait for a session's commit was 2 ms two levels down and 5 to 8 ms three levels down. `node remove` ends that.

### Result

The closed-loop peak with 768 writers was 41,700 and 47,000 txn/s on the same machines 50 minutes apart, against 40,000 to 42,800 on other machines before these changes. That is within what the
hosts do by themselves. The open loop adds slow writes and reads, and averaged 38,300 over 280 s. I had expected compaction and SQL to free most of a core on the sequencer's node;
they freed about a tenth. With 1,152 writers the same machines held 40,000 for ten minutes, which confirms that latency, not CPU, sets the first limit.
