# Zones and groups of joiners

## Problem

The copy ignored zones: with 60 simulated joiners in three zones, 13.5 copies entered each. And each claim united the bit sets of all joiners, which took 2,496 us at 1,000 joiners
and 128 GiB shards, on a source's only `join` thread. Every joiner also fetched from every other.

## Options

| Option | Verdict |
|---|---|
| A tracker on one joiner of each group | Not built. It needs an election and a failover for each group and shard, on the least reliable nodes. By calculation, one thread grants 1,000 joiners 1 GB/s each in a third of its time. |
| A grid, in which a chunk spreads along one column and then along every row | Not built. It has no parent that can fail, but a small last row depends on single peers. |
| Groups by order of arrival at each tracker | Not built. They differ between shards, so a joiner would still meet everybody. |
| **A joiner derives its group from the view; the source's tracker keeps a tree of groups for each zone** | Chosen. |

A group has 24 joiners, so twenty remain one group under the old rules. Each feeds two children, which adds a twelfth to its uploads. A group keeps the union of its chunks, so a claim
needs a few operations on bit sets; it unites single holders only if it excludes one. A child waits for its parent only while that has twelve claiming joiners and has gained a chunk within 2 s. Otherwise it acts like the root.
Seeds from the source are deduplicated for the whole zone, so that costs no second upload.

The sequencer is no source while another node serves, even in its own zone. With one node in each of three zones, one copy therefore enters the sequencer's.

## Results

`TrackerBenchmark`, a whole copy of 131,072 chunks at 19 chunks a claim, one run each at a load average of about 60 on 32 cores. The earlier figures are from another driver.

| Joiners | Before | Now | Now, if every claim excludes a holder in its group and in its parent |
|---|---|---|---|
| 20 | 30 us | 33 us | |
| 200 | 210 us | 28 us | |
| 1,000 | 2,496 us | 36 us | 85 us |

Simulated joins of `MassJoin`, as a multiple of the floor. *Before* is `a401ffa0`. *Now* includes the new bulk path.

| Case | Seeds | Before | Now |
|---|---|---|---|
| Twenty start together | 6 | 1.15 to 1.18 | 1.14 to 1.21; the mean is 1.167 against 1.162 |
| Nineteen start 2 s late | 6 | 1.27 to 1.32 | 1.26 to 1.32 |
| 64 in one zone | 2 | 1.17, 1.18 | 1.18, 1.18 |
| 60 in three zones, of which two have sources | 1 | 1.34 | 1.32 |
| The same: copies into each zone | 1 | 13.5, 13.5, 13.5 | 0, 0, 1.00 |
| The same: copies that serving nodes upload | 1 | 1.01 | 3.01 |

The last row is the price: one copy for each zone. Groups gain no time in the simulator, whose trackers take none.

## Runs of chunks

| Longest run, with twenty joiners and a link window of four | Mean of eight seeds |
|---|---|
| The earlier tracker | 1.164 |
| 1 | 1.164 |
| 2 | 1.181 |
| 4 | 1.185 |

I had expected runs to be free. One that fills a link's window balances the links too coarsely. A run is now at most a quarter of the window, so runs appear with few joiners, or where a long round trip has widened the windows.

## Limits at 2 TB

A snapshot was advertised for at most 10 minutes, although its copy can take 40. The limit is now only its size at 16 MiB/s, and the log's retention. No test is large enough to reach it.

The disk reserve stays capped at 16 GiB, although a slow copy can pin 25 GB of log. A larger reserve would refuse copies that fit, and make sources delete snapshots sooner. A joiner that runs short
[takes new snapshots and keeps its complete files](bugs/paused-copy-pins-log.md), so it loses little. The manual gives the figure.
