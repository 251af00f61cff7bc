# A slow link to the only holder of the log prevented a copy

**Found by** an independent tester (a model).

**How it showed.** A returning replica took its backlog at 100 kB/s from the only node that had it, while the log grew twice as fast. It
never began the copy that took 7 s with that node dead.

**Cause.** The probes of a search queued behind the tail on the same connection and timed out, so the search saw only nodes that had purged
the log. That outcome never started the [timer for a slow source](replica-stays-on-slow-tail-source.md), and each batch reset the timer for
a lost tail.

**Fix.** A search that is refused while a subscription is open marks that subscription as the last resort.

**Tests.** `JoinLivenessTest.copyFinishes` with `SLOW_LINK`. The simulated network limited only bulk connections before.
