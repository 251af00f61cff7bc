# Who uploads: the load on each link

## Problem

Twenty joiners on separate 4-core machines copied about 155 MB/s each. The [earlier profile](joiner-cpu.md) had blamed their processors, and I
began by tuning the transport. But the machines had 0.7 idle cores, and plain TCP among all twenty carried 196 to 365 MB/s inward, 300 on average. Outward it carried
125 to 550 MB/s. **The machines differ far more in what they can send than in what they can receive.**

Three signs pointed at the schedule: joiners stalled for 2 to 4 s at a time, the sources uploaded 1.4 to 2.3 copies of a shard, and longer timeouts made it worse.

All runs: 12 nodes and 20 joiners with TLS, snapshots of 7.2 to 8.1 GB (they grow with the sale), 30,000 txn/s unless marked, one unchecked wave for each row. The rate is
the snapshot over the median time, start-up included. An unchanged setting repeated within 4%.

| Old schedule | Median | Last | MB/s |
|---|---|---|---|
| Unchanged, at 40,000 offered | 47 s | Over 48 s | 153 |
| CUBIC instead of BBR, at 40,000 | 46.5 s | Over 48 s | 156 |
| One transport thread, `SO_RCVLOWAT` and 512 KiB reads, at 40,000 | 44.8 s | 47.4 s | 165 |
| No overflow into the page cache, and a first window of 16 | 40.7 s | 42.2 s | 183 |
| That, with requests overdue after 3 s instead of 0.4 | Not done in 45 s | | 104 |
| That, with a window of 160 | Not done in 45 s | | 75 |

## Cause

A joiner claimed chunks until its backlog filled its window, and each came with the holders of that moment: usually one. Chunks of fast holders left the backlog,
and those of the slowest stayed, until it held nothing else. Every joiner then ran at the slowest uploader's pace, and so had room for chunks from the source, including
that uploader. Only the overdue timeout broke the cycle, by wasting the requests.

## Options

| Option | Verdict |
|---|---|
| Shorter timeouts | They were already what kept it moving, at the price of repeated uploads. |
| The source counts each holder's outstanding relays | It sees only its own shard, of four in flight. Not built. |
| Joiners exchange lists of chunks, as in BitTorrent | The [earlier design](chunk-scheduling.md), which did not scale to 100 joiners. |
| **A claim states how many chunks the joiner awaits from each holder** | Chosen. It covers all shards, needs no new message, and replaces the three named holders and the fan-out limit. |

| Rule, each added to the one before | Median | Last | MB/s | Uploads |
|---|---|---|---|---|
| At most six chunks awaited from a holder; no new chunks for a holder that a quarter of the joiners wait for | 33.7 s | Over 40.5 s | 223 | 1.00 |
| The same, without relays from a holder's disk | Not done in 41 s | | | |
| The same, with four chunks, which made 60% of the relays read a disk through the page cache | Not done in 41 s | | | |
| **No uploads by a joiner to which others offer over 64 chunks; direct reads for relays from the disk** | 34.5 s | 35.0 s | 223 | |
| 32 or 160 instead of 64 | 34.7, 35.0 s | 35.0, 35.1 s | 224, 221 | |

The first rule alone left three slow machines 7 s behind. With all links limited, every joiner always had room in its window, so those three kept taking
chunks from the source, and uploaded 150 to 200 MB/s while they were a gigabyte behind. With the second they upload 2 to 3 GB and the fastest 13, and all twenty
finish within a second. About 12% of the relays come from a second holder's disk.

"Behind" must be relative for relays. Nineteen joiners that start late are all behind the first, and would otherwise all fetch from it.

## The transport, again

With the new schedule, at 233 MB/s for the defaults:

| Variant | MB/s | Kept |
|---|---|---|
| One transport thread | 218 | No |
| Two threads, `SO_RCVLOWAT` of 512 KiB and 256 KiB reads | 233, with 0.06 fewer cores | No |
| CUBIC | 232 | No |
| One connection for each holder | 232 | No: a single joiner needs several |
| Reads through the page cache, and the old timeouts of 200 and 400 ms | 222 | No |
| No optimizing compiler on the joiners, against 224 in its series | 238 | See [one-machine-cpu.md](one-machine-cpu.md) |

Encryption is 2% of a joiner's machine: BoringSSL uses VAES. Encrypting each chunk once, so that relays could use `sendfile`, would save perhaps 5% for a
private protocol, and was not built. In mid-copy the joiners now move 250 to 260 MB/s, 85% of the plain TCP mean, and half of their busy time is the network's tunnels.

## Page cache

Chunks overflowed into the page cache once eight waited for the disk. On a machine that is short of CPU they wait for a processor, not for the disk, and allocating the
cache took 12% of the whole machine, because its host backs fresh pages on first use. That made the queue longer still. The overflow now begins at three quarters of
the largest window, which only a slow disk reaches.

## The checked runs

The 223 to 233 MB/s above did not return. That prototype also began with a window of 16 and used aligned buffers, which the product lacks. At 40,000 txn/s, with a second benchmark on other VMs, the tunnels cost 18% more CPU for each byte.

| Commit | Variant | Offered | Last joiner | MB/s |
|---|---|---|---|---|
| `31ff536` | Unchecked: a probe started late | 34,000 | 39.8 s | 196 |
| `31ff536` | Checked | 40,000 | 45.0 s | 169 |
| `31ff536` | Unchecked | 36,000 | 36.4 s | 213 |
| `1440f58` | The next snapshots opened 2 s early, without the warm-up | 36,000 | 37.2 s | 206 |
| `1440f58` | That with the warm-up | 36,000 | 39.2 s | 200 |
| `93e39b1` | Checked, without the warm-up; 1.06 times the floor, and a new replica's p99 of 469 ms | 40,000 | 41.5 s | 199 |
| `93e39b1` | Unchecked: the probes started late again | 34,000 | 45.7 s | 189 |
| `93e39b1` | Checked; I had left the simulator running on one joiner, and the other nineteen took 41 to 44 s | 40,000 | 84.3 s | 178 |
| `93e39b1` | [The published runs](figures-0.2.0.md) | 40,000 | 44.1 to 53.7 s | 151 to 189 |
| 0.1.0 | Three unchecked waves in between, which achieved 29,000 to 34,000 | 40,000 | 41.3 to 44.9 s | 165 to 179 |

In the second row all joiners slowed down for a second at some shard boundaries, so I opened the next snapshots earlier. It gained nothing, and was dropped.

**The new schedule repairs the one that it replaced, and is little better than 0.1.0's polling**, which never had the stale backlog: joiners there chose a holder when they sent the request. The
warm-up spends what was gained. The two schedules of this release were not timed alternately, and the first figures had more load.

A relay that had vanished was suspended for only 1 s, and the source uploads again only while all holders are avoided. A joiner with a rate limit could therefore try vanished holders forever. An independent check found
that, and the suspension now doubles.
