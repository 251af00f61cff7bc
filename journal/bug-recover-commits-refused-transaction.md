# `recover` commits transactions whose clients got `40001`

This bug is open.

**Found by.** An independent tester (a model), in 2 of 2 runs.

**How it showed.** A leader appended commits and was cut off. Their origins sent them again to the next leader, where they lost to other buyers and got
`40001`. Those two voters were lost, and `recover` ran on the former leader. 3 or 4 of 8 seats then belonged to the refused buyer.

**Cause.** `recover` keeps the survivor's uncommitted suffix, unless a node that answers has a view of a later term.

**Why `recover` cannot fix it.** In both of these runs a leader appends commit T, sends it, receives nothing more, and is the only node left:

| Run | The other two voters | T's client got | `recover` must |
|---|---|---|---|
| A | Store T. Its origin [counts that majority itself](origin-quorum.md). | `COMMIT` | Keep T |
| B | Never receive T, elect a leader, and refuse T's second submission | `40001` | Drop T |

The survivor's disk and memory are the same in both, so every rule is wrong in one. Keeping the suffix loses no acknowledged commit that the survivor has.

**Why the origin does not.** In run B it cannot tell whether the unreachable leader has T, or whether `recover` will ever run there. It could wait for that
leader to truncate its log, which never ends if the leader is dead. Or it could report `40003` for every commit that was in flight at a failover and
then fails. Every ordinary failover under contention would then give unknown outcomes that no client can retry, to cover a case that is beyond the
fault model and has already lost the winner's commit. Neither was built.

**What changed.** No fix: `recover` and the manual now state the risk, and the command prints the positions.

**Test.** `HistorySimulationTest.recoveryFromAFormerLeaderCommitsNoRefusedTransaction`, an expected failure. `RecoverCommandTest` checks the output.
