# The floor of `SerializabilityTest` failed after a change to staging

Found by running the module's tests after [a change to staging](bugs/loads-starve-slow-commit.md).

**How it showed.** Two of the 84 fixed seeds committed 12 of 48 transactions, and the test required more than a quarter. Both histories were serializable.

**First analysis.** Its clients give up at random, and any change of the messages draws new histories. For staged transactions with a hot counter, the mean was 21.7 commits before the change and 21.6 after it, over 200 seeds.
The floor failed in one of them before, and in five after. Twice as many transactions did not help: the spread grew with them.

**Cause.** [Retries lost their table locks](bugs/retry-loses-table-locks.md), with or without that change, which kept the mean close enough to the floor for some seeds to fail.
Commits of 48, with staging and a hot counter, in a copy of the test with the seeds `7i + 2`:

| Version | `i` | Mean | Minimum | Failed seeds |
|---|---|---|---|---|
| Before | 12 to 411 | 21.4 | 12 | 3 |
| Retries fixed | 12 to 411 | 25.3 | 16 | 0 |
| Also with the change to staging | 12 to 411 | 25.8 | 16 | 0 |
| Before | 412 to 1,411 | 21.6 | 10 | 8 |
| With both | 412 to 1,411 | 25.6 | 17 | 0 |

**Outcome.** The test is unchanged. The change to staging was undone, and restored after that fix. Two reviews (by models) found the following replacement less strict.

**Rejected replacement.** Every third transaction is retried until it commits, within the same timeout. More than a third of the others must commit, counted over all seeds of a workload.
An independent tester (a model) showed that this alone misses spurious conflicts in a few seeds, so the floor for each seed remains, except with both staging and a hot counter.

**What the replacement showed beyond its fixed seeds.** With staging and a hot counter, 5 of 200 seeds fail, and 1 of 200 did before staged transactions waited for row locks. No history was wrong.
Without failovers those runs take 6.6 s of simulated time instead of 4.8 s.

- In one, four transactions aborted each other for the whole minute, while a failover every 0.2 s removed their table locks.
- In the three others that were examined, a request got `57P03`. The traced one was a commit that had been refused as stale for over 30 s, during which its connection was reset five times.
  The limit on lost sessions [counted across such refusals](bugs/refused-commit-gets-57p03.md).
