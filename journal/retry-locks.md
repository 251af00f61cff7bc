# A retry locks what its failed attempts accessed

All timings are from three nodes on eight cores of a machine with a load average of 50 to 250. The counts are reliable; rates differ by about 10% between equal runs.

## Problem

sysbench's `oltp_read_write` on 20,000 rows fell from 218 txn/s with one client to 172, 110 and 47 with 8, 32 and 128. Three quarters of its keys are among 200 rows, and a transaction
reads four ranges of 100 and writes three rows. Nearly any two therefore conflict in both directions, and the limit is one commit for the duration of one transaction.
PostgreSQL reaches that limit by brute force, with 9 to 19 failed attempts for each commit.

Here, each client soon had three losses, and then [protected its reads](contention.md) one statement at a time. That cost 14 more round trips. Protections were shared, so every holder
was admitted, and each commit waited for all the others until deadlock detection had removed them. Meanwhile they held row locks. Attempts got slower with every client, and so did the winner.

## Options

| Option | Verdict |
|---|---|
| No protections | An earlier review tried it: no gain. 32 clients then spend the processors on attempts that fail |
| Lock each read when it is made, with wound-wait | 18 round trips a transaction, so slower than one client. Not built |
| Learn hot ranges for each statement, and merge those that overlap | By calculation, a range above 8% of the table keeps itself hot and grows, and a uniform load then runs serially. Not built |
| Queue all losers of a table on one lock | One retry at a time, also where they are independent. Not built |
| Queue losers whose lost reads overlap | After one schema change, every open transaction would retry alone. Not built |
| **Declare the failed attempt's reads and writes before the retry's first statement** | Chosen |

Two declarations queue in arrival order if one writes what the other reads. A waiting one holds nothing that delays a commit. A retry with the same reads succeeds at once, where it used
to take four attempts. sysbench chooses other rows for each attempt, but its old ones are a good sample of where it conflicts. Protection statement by statement is gone, so the third loss widens the
declaration to the common key prefix instead.

| Clients | 1 | 8 | 32 | 128 |
|---|---|---|---|---|
| Before: txn/s; failures a commit | 218 | 172; 3.6 | 110; 4.4 | 47; 13.7 |
| After | 332 | 300; 0.95 | 276; 0.96 | 238; 0.95 |
| After, three alternating rounds | 247, 268, 285 | 241, 256, 261 | 240, 258, 257 | |
| Uniform keys, before | 175 | 759; 0.30 | 694; 0.93 | |
| Uniform keys, after | 189 | 791; 0.29 | 837; 0.43 | |

The later build also has faster scans and [fewer lock waits](#write-locks-without-a-wait), which explains its single client. **In those rounds, many clients get 0.90 to 0.98 of one client's rate, not all of it.**
A client that has just committed tries without locks, beside the next retry. If it wins, the queue waits for the retry's refusal and refresh too.

With TLS and runs of 10 s from a new cluster on, alternating with PostgreSQL 15 at `SERIALIZABLE` (quorum commit, no TLS):

| Clients | 1 | 8 | 32 |
|---|---|---|---|
| Turnstile | 125, 184, 202 | 184, 199, 211 | 175, 191, 195 |
| PostgreSQL | 366, 396 | 411, 379 | 292, 286 |

The compiler's progress favors the later runs of each round. **That is a half to two thirds of PostgreSQL's rate**, for [the reasons below](#why-one-client-is-slower-than-postgresql).

## One rule for cycles

Each kind of unrequested lock had its own way out of a deadlock: preferred victims, restart counts, omitted-lock flags, and keeping locks only at the first deadlock. Now each lock has a kind.
A cycle with a speculative or read lock revokes its weakest lock without an error, and any other cycle is one that PostgreSQL has too, so its victim can keep what precedes its savepoint.
Explicit and other locks have separate capacities, which removed the optional ones. The price is that a query string can take 1,024 locks in a full table, as a block can, instead of 32.

Eighteen clients of seven kinds moved money among 20 rows for 14 s, among them a slow sum and an update of all 3,000 rows:

| | Commits | `40P01` | Most attempts | Slowest, ms |
|---|---|---|---|---|
| Before | 8,222 | 32 | 5 | 1,526 |
| After | 10,284 | 1 | 3 | 889 |

Three mistakes on the way. A publication lost its position in the queue at each refusal for the stage directory, and a later retry overtook it. By reading, a waiting commit whose entry was
revoked would have created it again before its waiter ran, without end. And a lock that the sequencer may omit or revoke cannot serve a later `FOR UPDATE`, which now sends its own request.

| Former issue | Fix |
|---|---|
| [A deadlock took the locks before a savepoint](bugs/deadlock-in-savepoint-loses-locks.md) | The rule above |
| [Pipelines locked only 32 rows](bugs/large-block-disables-optional-locks.md) | Separate capacities |
| [A load ignored a ninth protected range](bugs/load-ignores-ninth-protected-range.md) | Later declarations queue behind a waiting commit |
| [Updates of a parent waited for a load](bugs/parent-update-awaits-commit.md) | An existence read has a second hash, which only a deletion writes |
| [Two staged changes of one definition](bugs/staged-schema-change-livelock.md) | Its key is locked before staging |
| A load starved if each attempt used another connection | The node remembers its losses under the statement that staged. A small transaction with that statement can consume them |

[A publication can still miss a row lock](bugs/staged-write-ignores-row-locks.md). The change deleted 1,037 lines and added 1,131, so the code did not shrink.

## Three faults found afterwards

| Fault | Evidence | Fix |
|---|---|---|
| A retry's `NOWAIT` or `SKIP LOCKED` blocked | It queued for the job of its failed attempt, which another worker had taken. PostgreSQL gives `55P03` or the next job | It takes only free locks. The failed attempt passes that on, because the statement need not be the first |
| Two holders of one `FOR UPDATE` lock committed | Under a table lock it sent no request, also before this design | An explicit lock always sends one |
| Lost attempts had no bound | On 1 GiB, 2,416 losers of 800 reads and 500 writes raised the live heap from 78 to 291 MiB. Their first 500 retries added 98 MiB and took 43 ms each | The node drops its oldest lists, and the sequencer omits large declarations beyond a capacity: 102 MiB for 2,400 losers |

The first fix has a price. With 16 clients on 24 rows, node faults, and such a statement in two of five transactions, the most attempts rose from 4 or 5 to between 8 and 14, and 0.35 to 0.5% instead of 0.05% needed more than three.
Granting the declaration regardless of conflicts would let overlapping retries starve a waiting commit, so it was not built. A declaration and a commit are still compared with every granted declaration.

A session's lost attempts had no time limit either, so a statement that was never retried took its old locks at its next execution. They now expire a minute after the last loss,
like the node's other evidence. A client that backs off for longer gets no locks, and can starve.

## Why one client is slower than PostgreSQL

pgbench with the same statements, in ms, against PostgreSQL 15 with a quorum of one of two standbys, and before the next section's change:

| | Turnstile | PostgreSQL | Difference for sysbench's transaction |
|---|---|---|---|
| First read | 0.36 | 0.07 | 0.3: the read index |
| Each of nine other point reads, `BEGIN` and `INSERT` | 0.08 to 0.13 | 0.05 | 0.4, with TLS against without |
| Each of four ranges | 0.27 to 0.44 | 0.12 to 0.18 | 0.8: a range of integer keys merges 16 shards |
| Each of three updates and deletes | 0.37 to 0.44 | 0.04 to 0.09 | 1.0: a lock request each |
| `COMMIT` | 1.1 | 0.7 | 0.4 |

That is half of PostgreSQL's rate. A new cluster also runs its first ten seconds at half of its later rate, while the JIT compiles, which gives the quarter that was reported.
Since conflicting transactions run one at a time, the same ratio bounds any number of clients.

## Write locks without a wait

If the client has already seen a row, a wait for its lock cannot save the transaction: a changed row fails it either way. The lock only delays later writers. After its first lock, a transaction therefore
sends such a request without a reply, in the node's next call. The first is still awaited, so that two sessions that read and update one row block as in PostgreSQL.

| `interactive`, alternating | Awaited | No reply, sent at once | Not sent |
|---|---|---|---|
| Lock waits a commit | 2.26 | 1.00 | 1.00 |
| CPU, us a commit at 2,000 txn/s | 1,901, 1,661, 1,451, 1,541 | 1,488, 1,423, 1,475, 1,531 | 1,442, 1,389, 1,357, 1,359 |

Not sending it would leave the row open to others until the commit. Deferring it by up to 5 ms lies between the last two columns; its CPU was not measured. With a round trip of 5 ms,
it took the median from 19.8 to 14.0 ms, and the p99 from 47 to 26 ms, in one pair of runs.

## Rejected: `SKIP LOCKED` in two round trips

9106aa9f locks candidates of the local snapshot while the read index is on its way, and reuses the outcome if the strict snapshot selects the same rows. It is exact, and needed no more lock requests in the sale.
With a round trip of 5 ms the sale's p99 was 24.8, 22.7, 22.8 and 25.0 ms without it, and 23.3, 27.3, 21.4 and 21.1 with it. I had expected a third less. But expiries and holds after a seat map, 3.8% of the sale,
take three round trips too, so the p99 stays among them. `hot-event` with 24 clients lost 5 and 11%, because its first rows change. It was reverted.

## Short batches of `SKIP LOCKED`

A worker that has seen the end of the queue cannot commit after an insert that a third transaction may have read, unless reads are tracked. So either it fails or the producer waits.
With three workers that hold a batch for 20 ms and 30 inserts a second, failures for each committed batch went from 1.4 to 0.7 and 0.3, since the second attempt now makes the producer wait. Its slowest insert took 0.15 s, as before.
