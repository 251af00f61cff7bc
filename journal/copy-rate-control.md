# Rate control on a source

## Problem

A source that sends as fast as it can competes with its own clients for CPU, disk and link. A fixed limit is wrong for
every machine but the one that it was tuned on.

## Design

| Question | Choice | Why |
|---|---|---|
| Signal | p90 of the source's own commits in 200 ms, against the median of the last 10 s without a join | A node commits about 250 to 700 transactions in that time, so a p99 would rest on 3 to 7 samples, and one GC pause would cut the rate. |
| Baseline | Frozen while any node is joining | Otherwise a source that is idle between two shards would learn the latency that the other sources cause. |
| Where to wait | In the grant, not in the transfer | A delayed transfer looks like a slow peer to the joiner, which would request the chunk again. A claim is answered within 1 s, if need be with no chunks. |
| Growth | Only while 70% of the rate is used | The rate stays near the demand, so 20 simultaneous claims are spaced out instead of sent as one 20 MiB burst. |
| Floor | 16 MiB/s for each source | Latency can be high for another reason, and the join must still end. |

## Measurements

12 + 20 machines of 4 cores, 7.4 GB, 15,000 txn/s. The p99 values are of single seconds, and the ranges typical ones.

| | Median joiner | Write p99 during joins | Between joins |
|---|---|---|---|
| With control, three waves | 30.6 to 36.5 s | 24 to 36 ms | 22 to 34 ms |
| Without (on 11 of the 12 nodes), two waves | 31.5 and 31.6 s | 40 to 70 ms | 36 to 50 ms |

The runs without control followed a restart of all nodes, which explains their higher level. The honest reading is that
on these machines the control changes little: relaying already reduces each source's share to about 60 MB/s for a few
seconds at a time, and the joiners' CPU is the limit. Two earlier waves with control had a p99 of 50 to 80 ms, with
more CPU steal on the joiners; no source-side control can help with that.

## Where it does harm

When all nodes share one machine, the joiners' own CPU and disk use raise the sources' latency. The sources fall to the
floor, which lengthens the join without protecting the writes. See journal/join-scaling.md.

The floor was also too high there. Four sources at 16 MiB/s, times 20 joiners, is 1.3 GB/s on a disk that sustained
400 MB/s, and in one run (before direct writes) commits took 32 s and clients timed out. A stall even raised the rate,
because a period with few commits counted as idle. Now a p90 more than 200 ms above the baseline halves the rate down to
2 MiB/s, and only 2 s without enough samples counts as idle.

## Measuring what the copy costs

The frozen baseline above was a fault. When the load rose after the joins had started, as on a sale morning, every source took
the higher latency for its own cost and stayed at the floor: 3 to 7 times longer in tests, and 8 hours or more for 2 TB.

| Option | Verdict |
|---|---|
| Scale the baseline by the commit rate | Latency is not a function of one node's rate: it depends on the sequencer and on the other nodes' load. Not built. |
| All sources pause in the same slots of the wall clock | It would measure the cost of the whole copy, also on a shared disk. But a new source starts about every second in a short join, and each would need a slot. Not built. |
| A grant tells the joiners to stop, and they tell the other sources | The same without clocks, and with a protocol for it. Not built. |
| **Each source pauses only its own uploads, and only when latency exceeds a baseline older than 2 s** | Chosen. The joiners' windows fill from the other three shards meanwhile, so a pause costs almost nothing. |

A source that sends nothing keeps learning its baseline, whatever other nodes do. It therefore controls its marginal cost only. On
separate machines that is the whole cost; on one machine the disk and the processors are protected by the joiners
([shared-machine.md](shared-machine.md)), which the source's control never managed.

A guard for overload (200 ms above the lowest baseline) was dropped on purpose. A cluster that is overloaded by its clients needs
the new replicas most, and the guard would have rebuilt the fault.

The start is 128 MiB/s instead of 48, and the rate grows by 25% every 100 ms instead of 20% every 200 ms. The floor is 4 MiB/s
instead of 16, because only a measured cost leads there now. `UploadRateControllerTest` runs the controller against models with
10% noise and a demand of 400 MiB/s:

| Model | Required mean rate |
|---|---|
| Uploads cost nothing | The demand, from the second second |
| Latency rises from 5 to 25 ms for another reason | Over 95% of the demand; the old rule gives 16 MiB/s, or 4% |
| Latency rises by 1 ms each second | Over 85% |
| 50 MiB/s add the tolerated 4 ms | 25 to 65 MiB/s |

These are models. The controller has not been compared with no control on real machines under a rising load.

## Pacing by queueing delay

The controller above was deleted in 9ec885ec, because commit latency also rises with the clients' load. That left a pause at 1 s, and
[a copy filled its source's link](bugs/copy-fills-link-queue.md).

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Signal | An empty call to the sequencer every 10 ms; the shortest round trip of each 50 ms | Commit latency, as above. The kernel's round trip of the file connections includes the joiner's downlink, which other joiners fill. That of the commit connection includes delayed acknowledgments, and so the commit. |
| Actuator | A rate for all file connections of the node, in parts of 2 ms | A byte window needs polling of each socket. Pacing the grants leaves bursts of 1 MiB, which are 260 ms at 32 Mbit/s. |
| Law | Corrects a quarter of the distance to 5 ms and half of the delay's growth in each interval | |
| Causality | Three intervals above 10 ms start a pause. If the delay stays, it becomes the base, and the former rate returns. | A fixed base takes any other delay for the copy's. |
| Who paces | Serving nodes and voters, also as relays and for backups | A joiner has no commits to protect. |

### Wrong guesses

The figures are the fraction of the spare rate and the mean queue, from the model in `UploadRateControllerTest` unless a real link is named.

| First version | Result | Change |
|---|---|---|
| Start at 16 MiB/s, pause for at most 3 s | At 4 Mbit/s the queue stayed full: the sockets' buffers outlasted the pause, which then took the full queue for the base. | Start at 4 MiB/s, grow only while a quarter of the rate is delivered, and pause until `SIOCOUTQ` stops falling. |
| Check the base only if it exceeds the lowest round trip seen | A queue of 30 ms replaced an ended delay of 100 ms for good. | Any base above 5 ms is measured again, at about 4% of the time. |
| A pause ends with the first interval without deliveries | On a real link it measured a base of 155 ms, from a probe that had started behind the last uploads. The backlog reached 2.6 s. | Wait two round trips more. The backlog was then at most 0.3 s. |
| Accelerate as soon as the queue is empty | A token bucket hid the excess, and a pause followed every ten intervals: 0.90 on the real link, 0.80 with a round trip of 30 ms. | Accelerate after ten intervals: 0.93 to 0.95, and 0.89. |
| The shortest round trip has no noise | With waits for a processor of 25 ms on average, 0.50. | Tolerate half of the round trips' spread: 0.98, at a queue of 8 ms. |

### Result

The model's links of 4 Mbit/s to 25 Gbit/s get 0.88 to 1.00 at a mean queue of 5 to 10 ms, also while the load rises or changes in steps. A real uplink of
32 Mbit/s with a queue of 150 ms, between network namespaces on a busy machine, gave 0.93 over 120 s and 0.95 over 324 s, with a median queue of 4 and 6 ms.

**Cost.** 100 calls a second for each uploading node, a ramp of about 0.4 s to 1 GB/s, and 5 to 12% of a link that the copy would have filled.

**Not covered or not measured.** A link that drops instead of queueing gives no signal. Neither does a saturated disk on the source, and saturated processors
there count as noise; `--max-copy-rate` remains for all three. Nothing ran on separate machines or on a real link above 32 Mbit/s.
