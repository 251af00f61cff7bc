# A recovery test's setup failed with one seed in ten

Found by CI, when [another fix](returning-voter-discards-second-copy.md) shifted the simulator's schedule.
`HistorySimulationTest.nodeCopiesAgainAfterARecoveryFromTheUncommittedSuffixOfAFormerLeader` failed before its recovery, because the former leader's uncommitted suffix was too short.
That occurred with 26 of 300 seeds without that fix, and with 37 of 300 with it.

**Cause.** The test, in two ways. It unblocked the links before the recovery, so an append that the killed successor had sent could arrive and correctly replace the suffix.
More rarely, the 50 requests arrived so far apart that the six batches which may be in flight held only a few of them.

**Fix.** The links stay blocked until the recovery, and the sequencer's event loop waits until the requests are queued. Seed and assertions are unchanged.

**Test.** The same. It passes with 1,000 of 1,000 seeds, and fails with 30 of 30 without [the fix that it covers](recovery-from-former-leader.md).
