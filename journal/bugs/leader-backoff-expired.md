# The leader's backoff ended while its cause lasted

Found by tightening `LeaderStabilityTest`, which allowed seven transfers in 15 minutes when the role slows every leader. An earlier rule had allowed two in ten.

**How it showed.** The transfers came after 5, 25, 106, 426, 606, 686 and 767 s. The last three intervals should have been 320 s.

**Cause.** The backoff counts the terms of the last ten minutes. Its longest step needs four of them, which at 320 s each do not fit.

**Fix.** Terms count for 25 minutes. After the first three transfers there are at most two in any ten minutes.

**Not restored.** That bound from the first transfer on. It [kept a slow leader for almost ten minutes](../leader-placement.md#one-cumulative-test), and the manual promises about five.

**Cost.** Elections of the last 25 minutes under load, instead of ten, delay the handover of a leader that is slow from its start.

**Test.** `LeaderStabilityTest.backsOffWhenTheLoadSlowsEveryLeader` requires exactly five transfers, and each interval.
