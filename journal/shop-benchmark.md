# The mix `shop`, and one command for separate machines

## Problem

The sale never touched its large table, so its 40,000 txn/s said nothing about 2 TB of orders: one indexed insert after ten indexed reads
peaked at 17,000. And runs on separate machines were scheduled by shell scripts with absolute times. Several were spoiled by a wrong offset, and
their p99 was one generator's, or a median of percentiles.

## The mix

It was fixed before any tuning; `ShopDataTest` holds the definition.

| Question | Options | Choice |
|---|---|---|
| Skew of customers | Zipf exponent 1, 1/2 or 1/3 | 1/3. A purchase picks a customer in proportion to its orders, so the mean that it reads is size-biased. By calculation, with 1 the busiest customer has a million of 17 million orders and the mean is a scan; with 1/2 the mean grows with the logarithm of the table. With 1/3 it is 4/3 of the plain mean at every size, and the busiest customer has about a thousand. |
| The read | A `SELECT` of its own, or part of the purchase's statement | One statement, as the sale's. The order stores the count that was read, which makes a missed phantom visible to the checker. The sum of a column outside the index forces the row reads. |
| Key | A 64-bit time and writer ID, or a version 7 UUID | The UUID needs no bound on writer IDs. A loaded order's key is a function of its index, so a refund needs no list of keys. |
| Refund | The writer's own recent order, or an old one | It frees the seats of a recent purchase, or the sale would sell out, and updates a uniformly chosen loaded row. That is the worst case for file reuse. |

My estimate of the row size was 710 bytes; the test measured 754.

## The command

| Design | Verdict |
|---|---|
| A coordinator that sends commands to agents | Rejected unbuilt: an unauthenticated remote shell, and a second description of each step. |
| A fixed timetable from one start time | That is what spoiled runs: a load or a join has no known length. |
| Every machine runs the same steps, with a barrier that exchanges values | Built. A failure on one machine closes its socket and ends all. |

Each node is checked once, from its own machine, against all histories. Letting each generator check each node would scan the large
table twelve times on every node. Histories then carry other machines' clocks, so each attempt is widened by a bound on the skew, which a barrier
gives for free: every reading before it precedes every reading after it.

## First figures

Single runs on 8-core virtual machines, with 12.9 GB of `shop` and 6 GiB of each machine's memory left free.

| Database | Load | Closed loop |
|---|---|---|
| 0.2.0, twelve nodes, `--memory 4GiB`, 1.9 GB of page cache | 210 s | 33,600 txn/s at 1,770 us of node CPU: statements 2.7 cores, compaction 1.2. It missed an offered 40,000 (31,300). |
| PostgreSQL 18.6, 2 of 4 standbys, no TLS, 2 GB of shared buffers, 16.3 GB on disk | 158 s | 5,500 with 192 clients on its machine and 4,300 with 384 on another, at read committed; 3,900 at serializable |

One of PostgreSQL's four standbys was still being copied during its two slower runs. A first run timed out before a quorum existed.
