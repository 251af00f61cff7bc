# Suspected faults of joins under load

Each was seen in one benchmark run, and has neither a reproduction nor an established cause. None lost or refused a write.

| Run | What showed | Guess, and how to settle it |
|---|---|---|
| Twenty joins on one machine, `aeaa9134` | One second had no commit, and the write p99 was 3.1 s. The next two runs had 218 and 141 ms. The host withheld little. | The shared disk, an election, or the commit threads' lower priority. Repeat it and keep the nodes' logs. |
| Sources at 60 Mbit/s, `82ac1042` | The leadership moved just as a node became a source. For 20 s it offered its link twice the capacity, mostly in retransmissions or tails, and its writers' backlog reached 8.9 s. | The pacer had paused, so it does not control those bytes. Count them by connection. |
| `shop` on the reference set-up, `48b2511e` | A source that had lost 4.4 of eight cores uploaded 8 to 18 MB/s, and all joiners waited about 12 s for it. | The [rate controller](copy-rate-control.md) may take waits for a core for queueing in the link. Stall one source as `benchmarks/slow_host.py` does, and compare with 0.4.0. |
