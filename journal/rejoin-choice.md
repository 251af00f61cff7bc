# Rejoining by the log or by the files

With random keys, a few percent more rows change most table files, and a replica whose source is gone shares none. The log is the same on
every node, but 4 GiB of it were 17 minutes of the sale.

## Retention

The default is a quarter of the data, at least 4 GiB, and at most a quarter of the space that would be free without the log. The first quarter
is the inverse of the replay cost below: a longer log is slower than a whole copy. The second leaves 18 of 24 free GiB to compaction and
checkpoints; it is a judgment, not a measurement. The age limit rose from 2 to 30 days, since replicas are kept between sales.

## The choice

Longer retention alone would have made some rejoins slower. Six minutes of `sale` are 2.0 GB of log (137 bytes a transaction), but changed only
1.4 GB of files, because the same seats are overwritten. Before it starts its tail, a node therefore asks a peer for the size of the missed log. It
copies if `changed bytes < 4 * (log bytes - 128 MiB)`, and compares files only if that can hold. A voter always replays, because it would have to give up its vote.

The factor was guessed first. On the machine below, one more MB takes about 2.0 ms to replay and 1.1 ms to copy, so it is near 2 with 32 cores. A restore of
`sale` takes 65 core-seconds a GB, which on four cores beside a 300 MB/s link makes it 5. Neither was measured on separate machines.

- **A loss, found by an independent check.** The first version asked by position. A replica with the last copy of commits that the cluster lacked then
  discarded them as "faster", without the check that a detected divergence gets. It now sends its cursor, and a peer answers only if its log continues from there.
- The fixed cost was first a number of chunks. With the simulator's 64-byte chunks every restart then copied, so it is a limit of its own.

## Replay

One idle machine with 32 AMD EPYC cores; variants alternated, three runs each. *Rejoin* is `benchmarks/replay.sh` with 8 GiB of `shop` and 507 MB of missed log,
from process start to ready, of which about 1.5 s is the start. *Restore* replays 2.39 million transactions of `sale`.

| Variant | Rejoin, s | Restore, s | Verdict |
|---|---|---|---|
| None of the three changes | 3.74, 3.87, 3.71 | 4.77, 4.29, 4.47 | |
| All three | 2.73, 3.02, 2.60 | 3.91, 3.82, 3.56 | |
| Without routing the next pass during the writes | 4.02, 3.87, 3.62 | 5.06, 4.57, 4.34 | Kept |
| Without more drain and flush threads during a backlog | 3.39, 3.52, 4.60 | | Kept |
| Without sending a backlog as bulk traffic | 3.00, 3.15, 3.03 | | Kept. The gain is near the noise; its purpose is to spare the voters' log thread |
| All, and 12 apply threads instead of 4 | 3.39, 3.39, 3.47 | | Dropped |
| Those, and passes of 4 MiB | 3.13, 3.09, 3.34 | | Dropped |
| Those, a 256 MiB log cache and a sync every 32 MiB | 2.81, 2.84, 3.17 | | Dropped |
| All, and 2 GiB for a restore instead of 256 MiB | | 5.57, 4.89, 4.93 | Dropped: 28% less CPU, but slower |

On a loaded machine, more flush threads had seemed to make a restore slower (12.6 against 10.6 s, one run each).

The aim was a rejoin ten times sooner than an empty join, after 2% more orders on 50 GB. At 8 GiB it is 3.2 times (2.3 against 7.4 s), where the start
dominates. Extending the two slopes above to 50 GB gives about 5 against 36 s, which is no measurement and still a miss. Routing a pass and appending to the log
are each one thread; routing several passes at once is the next step.

On an idle machine with 32 AMD EPYC cores, without TLS or load, `benchmarks/replay.sh DIRECTORY 8 stale empty` restarted a replica that shared no file
with its source. With 5.3 GB of files and 291 MB of missed log it was ready in 2.1 to 2.4 s, and an empty one in 7.4 to 8.0 s.
