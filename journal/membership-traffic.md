# Membership traffic with 200 joiners

## Problem

Three costs were expected to grow quadratically: pings during an election, whole views in the log, and the linear search for a member. I counted the bytes of each method in the simulator first:
12 nodes, joiners that start within 2 s, 1,600 chunks, and an election of 3 s in mid-copy. The largest cost was on nobody's list. Each retry of a call to the sequencer
refreshed the view, and got 13 whole copies of it.

| For each joiner | 20, before | 200, before | 20, now | 200, views only if newer | 200, and joins share records |
|---|---|---|---|---|---|
| Refreshes of the view | 1,350 KB | 7,517 KB | 37 KB | 145 KB | 121 KB |
| The tail, which is mostly views | 117 KB | 2,310 KB | 114 KB | 2,342 KB | 185 KB |
| Pings and pongs | 297 | 974 | 160 | 112 | 118 |
| All control traffic | 1,635 KB | 10,180 KB | 316 KB | 2,826 KB | 592 KB |
| Simulator CPU, on a busy machine | 364 ms | 1,257 ms | 342 ms | 932 ms | 345 ms |
| Time | 8.4 s | 10.5 s | 8.3 s | 9.2 s | 9.6 s |

With 2,400 chunks and an earlier election the ratio was 2.24. A view of over 32 members now comes from only one of the queried nodes, at the cost of a round trip. That gave 676 against 373 KB, or **1.81**, and 503 against 327 ms of CPU.
At the end, two seeds gave 1.78 and 1.99 for the bytes, 1.45 and 1.37 for the CPU, and 1.20 and 1.18 for the time. A larger copy should lower the first, since claims then dominate.
What remains grows with the view: 114 KB from identifying ten seeds, 38 KB of replies to the joiner's own changes, and about twenty records.

## Deltas, or fewer records

Deltas were not built. A log can start at any cursor: on a joiner, in a successor, after a restore, or after the loss of its manifests. Today it then has either the exact view or none. With deltas it would have
changes without a base, and the fallback to the stored view would be silently stale. A sequencer that starts from a stale view drops members and reuses node IDs. Each of those starts would need the base handed over, in a new stored format.

Instead, above 32 members the registrations and announcements of non-voters are released every 2 ms for each member. That only delays a request, as the network could, and changes no format.
It bounds their log at 65 KB a second up to 1,000 members, under 1% of the sale's. It costs a joiner among 200 up to 0.4 s twice. The last ones of a wave are released at once, because that wait had taken 200 joiners to 1.25 times the time of twenty. **Joins that are seconds apart still log two whole views each,** and removals are not paced.

### What is left, and why deltas are still not built

The production `MembershipEditor` in simulated time, from 12 members to the given count. Each joiner registers and later announces that it serves; the members have Kubernetes host names, three zones and random disk IDs.
Bytes are those of the compressed batches, which each member receives once. The CPU time is one thread's on a busy machine, to decode a view, merge it, compute the relay tree and encode it.

| Members | One view | CPU for a view | Joins within 2 s | Within a minute | Within an hour | All removed within 2 s |
|---|---|---|---|---|---|---|
| 32 | 2 KB | 0.3 ms | 40 records, 70 KB | 40, 71 KB | 40, 71 KB | 40, 60 KB |
| 200 | 12 KB | 1.1 ms | 40, 162 KB | 336, 2.9 MB | 376, 3.5 MB | 376, 2.1 MB |
| 1,000 | 51 to 63 KB | 4.3 ms | 33, 283 KB | 162, 3.3 MB | 1,976, 89 MB | 1,976, 50 MB |

The total is still quadratic when joins are far apart, but then its rate is low: at most 28 KB a second in these runs of a minute or more, or 0.6% of the sale's 4.5 MB a second. All joins of 200 members together cost less than one second of that log,
and those of 1,000 cost 20 seconds of it in two hours. Deltas would save that much, for a stored format and a base that every start of a log must receive. **Not built.**

Removals remain unpaced. Removing 988 members at once is the one heavy case: 50 MB, and about 4 CPU seconds on each member. Pacing them like joins needs no format, but a script that removes members one after another would then wait up to 2 s for each. At 200 members
the burst is 2 MB, so I left it. Reports of dead members should share records by themselves (not measured), because the sequencer finds them in one tick of its pings.

## Pings

Identity relies on every address being pinged within 1.5 s, and `recover` on a survivor finding a stale node within 4 s. So "the voters and a random few" would have weakened both.

| Option | Verdict |
|---|---|
| Each member pings its successors on a ring, up to the first that answers | Not built. A long run of dead members takes several rounds to cross. |
| **A non-voter pings all only if no voter or lower node ID with a current view answers** | Chosen. Voters, and a lone survivor, ping all as early as before. |

Up to 16 members nothing changes. Above that, a member that only a non-delegate can reach is found by a rotation of one ping a second, so later than before.
`PingDelegationTest` checks the coverage with 3, 10 and 39 of 40 members lost.
