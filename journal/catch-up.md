# A joiner's catch-up, and its fixed costs

## Problem

A 4-core joiner's machine is busy for 80 CPU seconds, of which the node's threads take 40 and the copy's own 18. Among 200 two-core joiners, the last two
[caught up for 30 and 41 s](time-account.md#two-hundred-joiners) after their copies. The guess was that much of that work could be shared or deferred. **No option reached 5%, and none is kept.**

## Where the time goes

CPU seconds by thread. The first column is the mean of eight joiners on the reference set-up, from the start until they serve. The others cover only the catch-up of those two late joiners, at `bc2bd24e`.

| Work | A typical join, 26 s | Catch-up of 30 s | Of 41 s |
|---|---|---|---|
| Parse and apply | 2.5 | 9.0 | 7.7 |
| Drain and flush | 0.3 | 10.1 | 9.6 |
| Compaction | 0.9 | 4.3 | 3.6 |
| The tail and the change log | 2.0 | 3.6 | 4.5 |
| Warm-up (then 300 rounds, now 100) | 2.0 | 2.0 | 1.8 |
| C1, C2 | 3.4, 4.1 | 1.2, 0.9 | 1.0, 1.3 |
| The whole machine: busy, stolen | 81, 11 | 56, 3 | 50, 32 |

The late joiners' apply threads had waited in a run queue for 78 and 88 s of the copy, and run for 4. So all their shards were far behind, and already shared one read of the log.
What remained was work for each row, which every node does. A joiner with idle processors is different: each new shard catches up alone, and 80% of that is reading, decompressing and routing other shards' rows.

## Parsing the log once

`a154d03b6` lets installed shards pause at the lowest cursor of the snapshots that are still being copied, for at most 30 s, or until someone waits for a shard. The log is then parsed once instead of five to sixteen times.
Two runs on the reference set-up gave it to 12 and 8 of the twenty joiners. Medians:

| | Run 1: off | On | Run 2: off | On |
|---|---|---|---|---|
| Parse and apply, CPU s | 2.50 | 1.44 | 2.43 | 1.52 |
| The node's threads | 40.3 | 38.6 | 39.9 | 39.3 |
| From the end of the copy to serving, s | 0.27 | 0.49 | 0.30 | 0.46 |
| Time to serve, s | 25.9 | 26.0 | 26.8 | 26.9 |

**Reverted.** One CPU second is at most a third of a second if all twenty save it, and the last download is followed by the backlog of sixteen shards instead of four, which costs 0.2 s.
The same joiners had the cheaper key store below, which accounts for about 0.1 s of the second row. Two slow joiners side by side on one busy machine took 0.9 instead of 1.9 CPU seconds to parse and apply, of 16.
`ManyJoinersTest` also failed with it, at 1.31 times the time of twenty against a limit of 1.25; I did not find out whether the pause or the changed schedule caused that.

## Other options

| Option | Numbers | Verdict |
|---|---|---|
| Defer compaction and the warm-up while a joiner is far behind | At most 11% of those catch-ups' busy time, or 3 to 4 of 116 s | Not built. Both would then run beside the first clients. Compaction already waits until level 0 has twice its files. |
| No timed flushes before serving | A typical joiner has none: its first shard is due after it serves | Not built. A late one's flushes hold about 20 s of rows each, and the drain's cost is for each row. |
| One hash of a batch instead of two; a mask instead of `floorMod` for routing | 12% and 6% of a lone shard's catch-up in a profile, or 0.3 CPU s of a typical join | Not built. The second hash detects changes in memory. |
| Larger passes | A backlog's passes already have 1 MiB | Nothing to gain. |
| Netty's in-memory key stores with one PBKDF2 iteration (`-Dkeystore.pkcs12.keyPbeIterationCount=1`) | The tail starts after 1.22 and 1.14 s instead of 1.32 and 1.33, in the runs above | Not kept: 0.6% of a join. |
| Less inlining in C1 (`C1MaxInlineSize=10`, `C1MaxInlineLevel=3`, `C1InlineStackLimit=2`) | C1 2.0 CPU s instead of 2.6, the warm-up 1.6 instead of 1.4; one pair | Not kept. |
| No inlining, and C2 after a million calls | The compilers 2.2 instead of 5.0, the process 16.3 instead of 13.9; one pair, and that joiner ran 30% longer | Not kept. |

A joiner compiles about 8,900 methods in C1 and 740 in C2, spread over all packages. The largest single items of its start are the command line's model, the peer TLS contexts and the check of its certificate, at 0.1 to 0.2 s each.
