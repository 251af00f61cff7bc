# Restoring to any moment

A `DELETE` 90 s after a backup lost 12,804 acknowledged payments, although the log still held them.

## Choices

| Question | Options | Choice |
|---|---|---|
| The archive's format | Its own; copies of closed segments; a change log | A change log: recovery, the hash chain and the reader exist. Closed segments would lag by 64 MiB. |
| Fetching | A tail subscription; `log.read`, as a backup does | `log.read`, every 50 ms. A subscription belongs to a member, and shares the voters' log thread. |
| Keeping unread log | A record in the log; a report to every member | Reports, which each node stores. They cost no commit and work without a majority. A node that is down misses a `log release`, so [slots](retention-slots.md) have since replaced them. |
| A commit's time | The log key; the sequencer's clock in each batch | The batch header, 8 bytes. A log key is the start time, which for a long transaction is minutes early. |
| A discarded suffix | Truncate; stop; begin a new part | A new part, from the last common segment start. The discarded commits were acknowledged, and the archive may be their last copy. |
| A gap | Continue after it; exit | Exit. An archive then has no hole, and the lag alert fires. |
| A position inside a batch | Round down; cut the batch | Cut it. That changes the hash, so only a new cluster can take it. |
| Table names | In each commit; from a backup; a file in the archive | A file, from the catalog at the start and its writes afterwards. It costs a commit nothing. |

A large statement's rows are in the log twice: staged before its commit, and moved after it. The first `log dump` tried to recognize the moves by
their deletion of staged keys, which they do not contain, and showed 76 extra transactions. It now recognizes them by their empty user.

A backup used to export its shards as RocksDB checkpoints, and installed them through hard links. It now renames the files and closes the store, so it works where `link` fails.

## Figures

`benchmarks/archive.sh`, one node on an idle machine with 32 AMD EPYC cores, without TLS: 60 s of `sale` at 40,000 txn/s, one run.

| Archive | Highest lag | Restore, four runs | Check of the restored node |
|---|---|---|---|
| 328 MB | 0.26 s, the report interval | 3.9, 3.9, 3.8 and 3.6 s: 15 times the sale's rate | All 2,389,373 transactions |

[rejoin-choice.md](rejoin-choice.md) has the variants of the replay.
