# A joiner that could not register blocked the other joins of its machine

**Found by** an independent tester (a model), who reviewed [processor sharing](../processor-sharing.md) before its release.

**How it showed.** Beside a closed loop on four processors, a joiner with the wrong `--secrets-dir` retried its registration without end. A correct
joiner stayed in `REGISTERING` until that process was killed.

**Cause.** An admitted join counted against the allowance unless its copy reported a reason to wait. That list of reasons covered only the copy.

**Fix.** `JoinActivity` counts a join only for 15 s after its last progress: a new phase, copied bytes, an installed shard or, in `CATCHING_UP`, the
applied position. The cause of a stall therefore does not matter. A join that resumes counts again.

**Cost.** Each blocked joiner still delays the next by 15 s. After a stall, more joins than the allowance can run; the affinity mask still bounds their sum.

**Test.** `JoinActivityTest`, which fails without the timeout.
