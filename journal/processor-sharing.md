# Sharing a machine's processors with joiners

## Problem

[Joiners starved the sale](bugs/joiners-starve-clients.md) on their machine. They must yield without a privilege, in every phase, and still finish.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Mechanism | An affinity mask. It is reversible, covers the JVM's and RocksDB's threads, and bounds the sum of all joiners. | Nice values and `SCHED_IDLE` cannot be undone without a privilege. A cgroup needs delegation. `SIGSTOP` needs a second process, which can die in between. |
| Signal | The share of request time in requests that follow their predecessor on the connection within half its duration, or take 250 ms. At 80% of the peak it was 0.1 to 0.3, and with a backlog 0.7 to 1. It counts only beside less than 25% of idle time. | A prototype used the statements' run-queue time over their CPU time: 2.4 at a third of the peak, 6 at 80%, 8 to 9 with a backlog. With a threshold of 1, no joiner finished even at a third of the peak. |
| Channel | Files in `/dev/shm`, matched by the cluster's addresses | A call needs Netty and TLS, by which time most of a start has run. One file for the machine would couple unrelated clusters, such as parallel tests. |
| Admission | One first join for each shared processor, before any contact with the cluster | A joiner that has registered pays for its tail while it waits. |
| Floor | An eighth of the processors, at least one, and one join | A closed loop looks exactly like a backlog, so without a floor its joins would never finish. |
| Who yields | Non-voters without clients, whose subscribers all are joiners | See below. |

A joiner that waits for disk space, a source or `--max-copy-rate` takes no admission, and one that is killed or stopped loses it after 10 s.
One without progress [loses it after 15 s](bugs/blocked-joiner-keeps-admission.md).

## Rival designs

Five nodes and twenty joiners on six cores, without the privilege, at 80% of the peak for 150 s. **These ran on a machine whose other cores were overloaded.** The peak
varied from 2,700 to 9,600 txn/s between the runs, so only the pattern counts.

| Design | Peak, txn/s | Longest backlog | Ready during the sale | Timeouts |
|---|---|---|---|---|
| 0.4.0, in an earlier run | 9,200 | 30 s | | Within 40 s |
| Affinity alone | 9,600 | 13.9 s | 0 | 0 |
| Admission alone | 2,700, while the host withheld 1.8 cores | 6.0 s | 20 | 0 |
| Both, four runs | 6,300; 5,500; 4,600; 5,700 | 4.4; 9.9; **25.9**; 6.0 s | 8; 6; 3; 5 | 0 |
| Both, with the privilege, two runs | 5,400; about 4,500 | 3.2 s; none at the end | 0; 0 | 0 |

With affinity alone, twenty tails fill the shared core and nobody finishes. Admission alone looks best, but its rate came from a peak that the host had depressed. It left no idle
time at that low rate, and nothing in it bounds the replicas that have joined. I kept both. The remaining joiners were always ready within 41 s of the sale's end.

**The third run with both failed:** its backlog was still 25.6 s at the end, near the timeout. The machine's load average was near 380, and that run recorded no CPU times, so its cause is not
proven. In the fourth, the joiners held exactly their floor of one core whenever the backlog grew. That floor is 17% of six cores, so a sale at 80% has almost no margin if the machine slows.

## On a quiet machine

A 32-core VM, `bench join --nodes 12 --joiners 20 --data-size 1400MiB --insecure`. Every finished run was correct.

| 16 cores, 12,000 txn/s | Time to serve | txn/s in the joins | Write p50, p99 | Longest backlog | Timeouts |
|---|---|---|---|---|---|
| 0.4.0 without the privilege, three earlier runs | 28 to 39 s | 3,600 to 8,100 | p50 6 to 26 s | | Up to 1,282 |
| 0.4.0 with it, three earlier runs | 147 to 169 s | 8,600 to 12,000 | p50 6 to 26 s | | Up to 167,586 |
| `f2efc064` without it, one run | 127 s | 12,005 | 30, 375 ms | 0.46 s | 0 |
| `f2efc064` with it, one run | 120 s | 12,003 | 22, 293 ms | 0.38 s | 0 |

| 32 cores, 14,000 txn/s, with the privilege, alternating | Time to serve | Write p99 | Seconds of waiting for the host |
|---|---|---|---|
| 0.4.0 | No result within 185 s of wall time; 35.3; 39.9 s | 188, 262 ms | 270, 21, 19 |
| `f2efc064` | 36.6, 33.5, 41.5 s | 155, 297, 598 ms | 68, 2, 95 |

## Wrong guesses

- **A replica with any subscriber must not yield,** I thought, because a serving node can be below it. But the joiners subscribe to the newest replicas, which are also the busiest, and the
  group took 1.6 cores with an allowance of one. Each poll now says whether its sender tolerates a delay.
- **An open transaction shows a client.** The benchmark holds one on every new replica until its end. A running statement or a new transaction counts instead: for 2 s, and for ten minutes once it recurs.
- **Making the start wait for the first reading of the files** did not visibly shorten the first backlog. A JVM uses about one CPU second before it can confine itself.

## Costs and limits

- On a saturated machine, unprivileged joins take three to four times as long, because they no longer take the sale's share.
- Twenty simultaneous starts cause a backlog of 3 to 5 s on six cores, and under 0.5 s on 16.
- **The floor can still starve a sale** that needs over seven eighths of the machine, or all but one core of a small one. Going lower needs a pause of the tail and the compaction.
- An idle replica also yields to a bulk load, and can lag until that ends.
- A restarting node yields only once it knows that it does not vote. A voter without clients reserves nothing.
- With the privilege, joiners also keep their high nice values, so on six cores none finished during the sale. The commit threads' priority of -15 costs a saturated machine a fifth of
  its peak. It is unchanged, because its effect on separate machines was not measured.
- Containers without a common `/dev/shm`, and nodes of different users, do not coordinate.
