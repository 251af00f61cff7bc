# Reusing files in the transfer

## Problem

A replica, backup or volume snapshot that was older than the log retention was copied again in full, although 88% of its table
bytes were still identical to its source's after 2.3 million transactions. A restarted source cost 870 of 1,035 MiB in the
same way, and one local error 161 restarts. [file-inventory.md](file-inventory.md) has the store's side: hashes and trust.

## Decisions

| Question | Choice | Alternatives |
|---|---|---|
| Where | One step of every shard copy, between the manifest and the first claim | A separate "refresh" path would have its own handoff. Here the cursor, the log check and the digest comparison are those of an empty join. |
| What survives an abandoned snapshot | Its complete files | Partial files too would need chunks addressed by file hash. At most a few files of 32 MiB are partial. |
| Source | Every serving node estimates the shared bytes from a sample of 64 files. The first in the regular order that is within 5% of the best wins | The strict maximum would split joiners with the same old disk over several sources whenever a compaction ran between their requests. |
| A source that stops answering | Wait for as long as the shard's copy has taken, up to 60 s | It was a quarter, up to 30 s. Only that source has the same files, so waiting as long as the loss is never worse than twice the best choice. A restarting source fails claims until it serves, so that it is not mistaken for one that ended the lease. |
| Reused links | Their own directory | One directory would let a repair write into a file that a backup or another shard directory shares. |
| Relaying reused chunks | Yes, as uncached holders | The manifest has every chunk's checksum, so it costs no read. |

## No second read

A joiner used to read each installed shard back, to catch damage on the source's disk. The manifest now carries checksums that
were taken when the source verified the file, so the joiner's check of each arriving chunk covers the source's disk, both
networks and every relay. The source no longer reads a chunk to checksum it either.

That leaves damage on the joiner between the write and the installation. A fault test inverts bytes in a running relay's files,
and had relied on the second read. The joiner now compares a file's modification time before each of its own writes and at the
installation, and has the store verify a file that changed. Silent damage by the device is found by the first read or by the scrub, as
on any other node.

## Local errors

A failed write, sync or installation repeats the step with the chunks that are intact. An installation that finds damage reads all
chunks first: only if they all match is the source at fault. A failed sync empties the file, because Linux marks its pages clean, so
that a later read and a later sync would both succeed over a hole.

The disk space check runs before the first chunk and twice a second after it. A check for each shard would have let fifteen shards
arrive before it refused the sixteenth. My first estimate of the total was the source's disk size, which omits its memtables (6.9 MB
against 18 MB in a test); the mean of the known manifests would be 16 times too high for a dominant shard. It is now the larger of
that size and the median manifest times the shard count.

## The log of a joiner that is down

A joiner sends its durable position to two serving nodes every second, and they hold a revocable pin there. Pinning on every node
from the membership view alone needs no message, but it cannot advance: a 30-minute copy would keep 30 minutes of log on all twelve
nodes. The pins are in memory, so they are lost if both holders restart; the copy then starts again and reuses its files.

## Backup

Backup had its own slice protocol and leases. As a receiver without relays it lost about 250 lines, and gained the rate control, chunk
checksums, resumption and `--base`. The files of a base are hashed at each backup instead of trusted, because a backup that links a
rotten file would spread the damage to every later one. An incremental backup therefore saves the network and the space, but reads
everything locally.

## A wrong guess

A test damaged one file of a new replica and expected reuse. It reported none: the replica still had the download that it keeps for
other joiners, resumed it, and fetched one chunk.

## Replicas that return together

After a lost tail a node started its log at a new barrier, so that a purged cursor could not be chosen again and again. Every returning replica has lost its
tail, so none could use a snapshot that another had opened a moment earlier. In the simulator, 12 replicas that started 20 ms apart cost the sources 2.3 times the
difference. Only a node's second log of one join now starts at the barrier, which gives 1.2.

## A directory that is ahead of a recovered log

Writing the test for this case found a wrong answer. A replica was stopped at position 1,202, and `recover` then continued from 192. The replica returned, appended a ready
barrier at about 230, found that it had applied that position, and served the discarded rows. The store compares a shard with the node's own log, and the tail compares
that log with a peer's, but nothing made serving wait for the tail. The random seeds had not produced it: it needs a recovery from a node that is behind a stopped one.
The barrier must now come after the log's end and have its hash in the log; otherwise the node copies its shards again.

## Which files change

On separate machines replicas had reused only 56 to 66% of their bytes. I suspected that compaction rewrote the order history. It does not: that snapshot had 1,500 MiB, and the loss
depends on the writes, not on the size.

| What changes | How much |
|---|---|
| The end of a bulk load, in level 0 and the base level, at the next compaction | 1.1 GB of 7.1 GB in the 45 s after a load at `--memory 4GiB`. A sale ends it within about two minutes. A replica that copied earlier fetches that part again. |
| Seats, orders and audit rows | All of them within a few minutes. Each writer appends to `audit` at its own key, so a new file overlaps the whole table. |
| The history | The file at its start, which it shares with the seats |

`SustainedSaleBenchmark` with 2 shards of 1,200 MiB, which is an eighth of 20 GB, at 40,000 txn/s and the budgets of `--memory 8GiB`, once each. The figures are the new files
of five minutes, in MB, of 1,325 MB at the start. The new rows themselves are about 60 MB.

| | Minutes 0 to 5 | 10 to 15 | 20 to 25 | Background cores |
|---|---|---|---|---|
| **As built** | 82 | 156 | 187 | 0.38 |
| A base level of 16 MiB instead of 32 | 54 | 132 | 205 | 0.36 |
| Files of 1 MiB instead of 4 | 81 | 140 | 217 | 0.40 |

So 20 GB are reused by about 94% early in a sale and 88% later, and neither setting helps throughout. The rest is the write amplification of leveled compaction on the busy tables. Compacting level 0 when
a shard falls idle would shorten the first row, but would also end the reuse of a copy that was just taken from an idle cluster; it is not built.

## Measured

[figures-0.2.0.md](figures-0.2.0.md) has the figures. In one run at 50 GB, a rejoin took 0.1 s to register, 0.15 s to open its shards, 0.45 s until its peers' refusals
show that the tail is lost, 0.8 s to copy and 0.1 s on the barriers, after about 0.5 s to start the JVM.

The series on the idle machine hit its time limit, because `verify` took longer than I had planned for, so it has one stale run of each size instead of three.
Two targets are missed, and remain open, since only one design was measured for each.

- **Three times sooner than PostgreSQL** would be under 1 s. Its incremental backup also follows the difference, and took 2.2 to 4.9 s. The start of the JVM and the wait for refusals take that second alone.
- **At most 5% slower than an empty join when no file is shared.** It was 5 to 17% slower, or 0.2 to 0.9 s, all of it in the copy. The likely cause is the deletion of the old files, which must precede the fetch
  if the disk is to hold only one copy.

Two early runs of `--rejoin-after` copied nothing, because the log had not been purged. The stopped replicas may have been voters; with
`--never-vote`, a longer absence and a higher rate it was purged. The benchmark now warns of such a run.
