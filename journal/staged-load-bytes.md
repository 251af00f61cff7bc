# The bytes that a staged load writes

## Problem

An independent tester (a model) saw a continuous load of [large transactions](large-transactions.md) write 111 GB for 10 GB of rows, and left no script. I looked for a cost that grows faster than the data.

## The account

One node with `--memory 2GiB` received 40 `COPY` statements of 100 MB, with ascending keys and rows of 1,000 bytes of Base64 text. Bytes written for each logical byte:

| Part | Measured | Least with staging | Least without |
|---|---|---|---|
| Log: the staged row, and its move into the table | 1.5 | 1.5 | 0.75 |
| Flushes of both | 1.4 | 0.75 | 0.75 |
| Compaction | 2.3 | 0 | 0 |
| **Sum** | **5.2** | **2.3** | **1.5** |

**The ratio does not grow:** each further 400 MB wrote 2.0 to 2.6 GB, from the third such step to the tenth. Rows of 200 bytes with a unique index of random UUIDs wrote nine times their size with `--memory 1GiB`, which is near the tester's ratio.
There the index adds the rewrites of any random key, which grow with the number of levels.

Appended rows should need no compaction, because RocksDB moves a file that overlaps nothing. But a stage's rows were in the same column family as their table. Each flushed file held the end of one stage and the table's newest rows,
so all files overlapped. Compaction rewrote both kinds, and carried staged rows toward the last level seconds before their deletion.

## Options

A temporary program replayed one shard's part of a load of 5 GB on the store alone. Compacted bytes for each logical byte, as the mean of one run:

| Staged rows are in | Wide rows, statements of 100 MB | Of 1 GB | Narrow rows, 100 MB | With the random index |
|---|---|---|---|---|
| Their table's family (before) | 1.9 | 1.4 | 3.7 | 5.6 |
| The default family | 1.1 | 1.1 | As before | As before |
| **The busy family** | **0.8** | **0.14** | **1.7** | **3.6** |

Every flush of the default family holds the shard's state key, so none of its files moves without a rewrite. A fourth family would change the format. The family map already names a family for any key range, so release 0.4.0 reads these shards.
A stage moves once a shard has 1 MiB of it, like any relation, so statements of 20 MB with narrow rows gain nothing (3.2 and 3.3).

| Not kept | Result |
|---|---|
| Files of the default family end where the stages' keys end | 3.1 instead of 3.4, with statements of 20 MB |
| They end at each relation | 1.7 instead of 3.3, because the table's rows no longer share files with the index. The CPU time fell by a tenth, and [many tables make too many files](table-files.md#where-files-end) |

My first guess was the forced compaction of each deleted stage. It is a tenth of the compacted bytes or less.

## Result

Two nodes side by side, once for each load, on a busy machine. Written bytes are `write_bytes` of `/proc/PID/io`; `wchar` would also count the commits that a node sends to itself.

| Load | Written before, GB | After | Of that by compaction: before | After | The node's CPU seconds: before | After |
|---|---|---|---|---|---|---|
| 2 GB in statements of 100 MB, `--memory 2GiB` | 9.6 | 7.4 | 3.4 | 1.5 | | |
| 10 GB in statements of 200 MB, `--memory 4GiB` | 59.4 | 49.7 | 27.0 | 17.9 | 1,068 | 842 |

After its first GB, each GB of the second load wrote 5.4 to 6.4 GB before and 4.5 to 6.0 GB after, with no trend. **The gain is smaller than in the replay.** Its mover kept up, whereas a real node can have three published stages, which are flushed and compacted before their deletion.
The replay also lacked a statement's last rows; see below.

**Cost.** While a large stage exists, a busy table shares its levels with it, so a lookup there can visit more files. A sale beside such a load was not timed.

## What remains

Each row is still logged and flushed twice. Publishing a stage in place would need a new format. The last rows of a statement commit as ordinary writes, ahead of the moved ones, so the table's flushed files still overlap, and the second load rewrote them once.
Staging those rows too would change which of two conflicting transactions loses.
