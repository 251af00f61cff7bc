# `recover` commits transactions whose clients got `40001`

**Found by.** An independent tester (a model), in 2 of 2 runs.

**How it showed.** A leader appended commits and was cut off. Their origins sent them again to the next leader, where they lost to other buyers and got
`40001`. Those two voters were lost, and `recover` ran on the former leader. 3 or 4 of 8 seats then belonged to the refused buyer.

**Cause.** `recover` keeps the survivor's uncommitted suffix, unless a node that answers has a view of a later term.

**Why `recover` cannot fix it.** In both of these runs a leader appends commit T, sends it, receives nothing more, and is the only node left:

| Run | The other two voters | T's client got | `recover` must |
|---|---|---|---|
| A | Store T. Its origin [counts that majority itself](../origin-quorum.md). | `COMMIT` | Keep T |
| B | Never receive T, elect a leader, and refuse T's second submission | `40001` | Drop T |

The survivor's disk and memory are the same in both, so every rule is wrong in one. Keeping the suffix loses no acknowledged commit that the survivor has.

**Why the origin does not.** In run B it cannot tell whether the unreachable leader has T, or whether `recover` will ever run there. It could wait for that
leader to truncate its log, which never ends if the leader is dead. Or it could report `40003` for every commit that was in flight at a failover and
then fails. Every ordinary failover under contention would then give unknown outcomes that no client can retry, to cover a case that is beyond the
fault model and has already lost the winner's commit. Neither was built.

**Fix.** The proof shows that no default is right, so there is none. `InDoubtCheck` clears what evidence can clear, and the operator decides the rest with `--in-doubt`.
An origin refuses a transaction that is in some log only after a session with a later leader, which gives three kinds of evidence:

| Evidence | Why it is exact | Case that needs it |
|---|---|---|
| A log, view, shard or origin knows the position to be committed | Later terms are ignored, since their positions name other batches | An origin counts the majority before any log does. After a crash a shard can be ahead of the log's mark |
| No leader without the transaction can have been elected | A voter counts if it has the position from the suffix's term, or if its gate is open and its term no later | One of two voters is lost |
| The submitting process answers, and its last session is no later | The log key has the incarnation | The survivor's own clients |

| Rejected | Why |
|---|---|
| Dropping the suffix by default | It usually holds acknowledged sales. |
| Trusting a restarted origin, or a restarted voter that lacks the position | Its disk can be an old image that has forgotten the later term. |
| Dropping single transactions | Later ones can have read their writes, and batches are chained by hash. So a discard cuts at a batch. |
| Encoding the decision in `--accept-loss-after` alone | A script that copies the first printed position would still commit silently. |

**Cost.** After a loss under load the command nearly always asks, because the lost nodes were origins too. It also asks if the survivor was killed before it had stored its commit position.
The report has raw keys and values: decoding them needs the catalog, and no node serves at that time.

**Tests.** In `HistorySimulationTest`: `recoveryFromAFormerLeaderCommitsNoRefusedTransaction` and the four after it. The simulator's operator draws either decision after a loss of disks.
