# Voters with slow syncs never elected a leader

**Symptom.** Once, while 31 joiners started on one machine at a load average of 190, a cluster had no leader for 11 s.

**Search.** The simulator ran five voters for 60 s with stalls (all threads run for at most 50 ms between two stalls) or slow disks on every node. The table has the longest time without a leader, for each seed.

| Condition | 31 joiners start | The leader is killed |
|---|---|---|
| No fault | 0, 0, 0 | |
| Stalls up to 0.5 s | 0, 0, 0 | 0.7, 1.2, 1.1 s |
| Stalls up to 1.5 s | 0, 0, 0 | 5.5, 2.7, 3.4 s |
| Stalls up to 3 s | | 7.9, 5.4, 6.3 s |
| Disk tasks of 0.15 to 1.5 s | 0.5, 3.6, 0.3 s | |
| Disk tasks of 0.3 to 3 s | 9.1, 4.1, 1.1 s | 4.6, 5.9, 9.4 s |

**Wrong guess: the membership changes.** Joins caused no election, even beside stalls. Slow disks did. An election needs three to four consecutive syncs: the term for the pre-vote, the candidate's vote and the voters' votes.

**The bug.** A voter answers after its sync, and the candidate discarded answers after 2 s, the timeout of all consensus calls. A pre-vote is repeated, and then answered at once. A vote is not.
So although the retry timers allow for disks that take 5 s, no election succeeded while syncs took over 2 s.

**Fix.** A vote's call has a timeout of 7 s. A grant counts only for its own attempt, so safety does not depend on it. After the leader's death, over four seeds:

| Condition | Before | After |
|---|---|---|
| Disk tasks of 1.2 to 1.5 s | 5.1 to 5.3 s | The same |
| The same, with stalls up to 1.5 s | 6.4 to 26.6 s | 6.4 to 8.1 s |
| Disk tasks of 2 to 2.5 s | No leader in 40 s | 8.5 to 8.8 s |
| Disk tasks of 4 to 5 s | No leader in 40 s | 17 to 27 s |

**Not shown.** The disk's latency during the 11 s is unknown, so this cause is likely, not confirmed. If all syncs take exactly 2.5 s, votes split, and twelve seeds took 8 to 31 s.

**Test.** `DiskFaultTest.electsALeaderAlthoughEachVoteTakesLongerThanTheTimeoutOfOtherCalls`.
