# The baseline

The tag `baseline` is commit `aff74a2`, the first on which replicas join a cluster under the ticket sale and pass every
check. Each joiner copies directly from one source, with no relay and no rate control. Later work is compared with it in
[figures-0.2.0.md](figures-0.2.0.md), which has further runs of this commit.

## Twenty joins on one machine

An otherwise idle virtual machine: 32 AMD EPYC cores, 125 GiB, one virtual disk. Each node has `--memory 1GiB`, and fsync
is on.

The rate came from `benchmarks/find_rate.sh LAUNCHER 32 12 2000 4000 6000 8000 11000 14000`: 32 nodes, 64 writers on each
of 12, 8 s for each rate.

| Writes/s | 2,000 | 4,000 | 6,000 | 8,000 | 11,000 | 14,000 |
|---|---|---|---|---|---|---|
| p50, ms | 7.5 | 7.0 | 8.3 | 9.7 | 16.9 | 23.4 |
| p99, ms | 23 | 22 | 32 | 37 | 56 | 77 |

No rate had a backlog, so 14,000 is the highest rate tried, and not the limit. The limit is below about 20,000, at which
the 32 nodes drain a backlog.

```sh
turnstile bench join --nodes 12 --joiners 20 --data-size 1400MiB --rate 14000 --insecure
```

| Figure | First run |
|---|---|
| Data of one replica | 1,501 MB logical, 1,051 MB on disk |
| Time to serve | 18.7 s |
| Floor | 7.9 s (link 1,370 MB/s and disk 134 MB/s for each of 20 probes) |
| Uploaded by the existing nodes | 20.0 copies |
| Write p99 before and during the joins | 30 ms and 14.2 s, a ratio of 471 |
| Writes/s during the joins | 3,875; one second had none |
| Out of key order | 31.9 per thousand |
| Refused, unknown, missing, repeated | 0 |
| First reads, final state, `verify` on 32 nodes | passed |

The joins are correct, and they stop the sale: they share the cores and the disk with the voters.
[join-scaling.md](join-scaling.md) separates the two causes.

On a busy machine this commit's probe fails with "no data arrived", because its senders starve the remaining handshakes.
`5e0e98f` fixed that. On the idle machine it worked.

## The checker detects both wrong handoffs

These and the next runs shared a machine with other work, so only their counts matter.

```sh
turnstile bench join --nodes 3 --joiners 1 --data-size 64MiB --rate 1000 --clients-per-node 16 --warmup 5s --before 3s \
  --after 3s --insecure --skip-probe --joiner-java-option=-Dturnstile.test.defect=HANDOFF_BY_LOG_KEY
```

| Defect | Acknowledged transactions missing on the joiner (`finalCheck`), three runs | Checker and `verify` |
|---|---|---|
| `HANDOFF_BY_LOG_KEY` | 14, 12, 24 | failed each time |
| `HANDOFF_BY_CLOCK` | 64, 116, 99 | failed each time |

Each run had 14,000 to 17,000 transactions. This commit's checker also reports `REPEATED_WRITE` in these runs: a later row
image carries the increment of a missing transaction. Since `5e0e98f` it no longer counts that as a repeat.

## SIGKILL under load

Five voters, `workload run --rate 1000 --clients-per-node 16 --duration 45s`. One node got SIGKILL after about 15 s, and
was started again about 7 s later. One run for each role.

| Killed | Transactions checked on each node | Missing, repeated | Refused, unknown | Longest write | Serving again after | `verify` |
|---|---|---|---|---|---|---|
| A follower | 50,327 | 0, 0 | 2, 18 | 277 ms | 9.1 s | 5 of 5 match |
| The sequencer | 50,732 | 0, 0 | 2, 17 | 754 ms | 6.4 s | 5 of 5 match |

The only errors were broken or refused connections, and `57P03` while the node caught up.
