# Finishing a shard without its source

## Problem

The tracker died with its source, so joiners restarted a shard even if they held all of it between them. Before that they waited as long as the download had taken, which is a quarter of the whole join,
but at most 60 s, which is little for 115 GB.

## Options

| Option | Verdict |
|---|---|
| A joiner or the next source takes over the tracker | Not built. All must agree on the successor, and on its successor. Joiners that have finished send no claims, so it would have to poll them anyway. |
| **Each joiner polls up to 32 peers, and runs a tracker for itself** | Chosen. It needs no agreement, and reuses `ChunkTracker` with uploads refused. |
| Fetching from peers only if they cover the rest | Not built. A sample of 32 among 200 rarely covers the last seeds. Chunks spread by themselves if everybody fetches, and complete files are reused after a restart. |

Peers of other zones are used only for chunks that no local peer holds. Each joiner decides that alone, so such a chunk can cross more than once.

The wait for the source is now the cost of a restart: the download's duration times its share of the joiner's traffic. My first version had no other bound than ten minutes, and
`copiesFromANodeThatHasFailedAsARelay` failed: a throttled download says nothing about its repetition. The bound is now a minute, plus the bytes at 256 MiB/s.

## Results

Twenty simulated joiners; a source and two relays are killed. Time as a multiple of the floor, six seeds. The same seeds take 1.15 to 1.20 without a fault.

| Killed when | Before (`a401ffa0`) | Now | Delay now |
|---|---|---|---|
| The last joiner has 90% | 1.30 to 1.46 | 1.19 to 1.31 | 2 to 10% |
| The sources have sent 90% | 1.17 to 1.31 | 1.21 to 1.24 | 2 to 6% |

The polling and the shorter wait were not timed separately. Chunks that the source never sent are still lost with it, and the shard then restarts.

## A test that passed by accident

`ChunkDistributionTest` asserted a restarted copy after all joiners served. The simulated operator restarts every joiner 5 s after one of its seeds has gone, which resets the count. With the shorter wait, the
copy's restart came before that. The test now observes the count throughout. `MassJoin` has no operator.
