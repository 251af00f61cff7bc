# A leader with hung workers kept leading

Found by simulator seed 56,144 at `45356db4`, one of 100,000. It violated `progress`; no write was lost.

The leader of three voters had hung worker pools, and the two others restarted. Their recovery gates opened. They answered the leader, so they started no election,
but they never took its last batches. The leader reported that no majority could continue its log, and nothing committed.

**Cause.** The followers' logs ended at position 72 and the leader's at 77, so they refused its probe and reported their stored commit position, 57.
That was before the leader's cached batches. A trace shows both reads from position 57 begin, and neither end. A hung sync of the log and a hung write of the vote were disk problems, but a hung read was not.
The log's own thread still synced, so nothing made the leader step down. The followers' tails could not learn the commit position either, because only the leader knew it.

**Fix.** `DiskMonitor` has one timeout for all three kinds of disk operation in the core. A voter none of whose pending reads has ended for 10 s takes no entries, and neither votes nor leads, until one ends.
One or two voters are exempt: they have no majority without that node, so a read for a learner would stop writes that can otherwise continue.

| Option | Verdict |
|---|---|
| Step down whenever `Leader.isStalled` | A leader must stay for the copies of followers behind the retention. It also has the most advanced log, and would win again. |
| Step down only if stalled with a pending read | The node would remain a successor for transfers, and a leader whose learners never catch up. |
| Probe at the leader's commit position, which needs no read | A follower behind that position still blocks its pipeline in the read, which would need its own timeout and a bound on abandoned reads. |
| A hung read is a disk problem | Chosen: elections, transfers, polls, the replacement of voters and the status already handle those. |

**Reads that fail.** A directed test with read errors resumed without a fix, after 17 s, so I took that case for safe. It was not: in 600 seeds with only hung or failing reads on a minority, and caches of 256 bytes or 4 KiB,
four stalled. Each had a restarted leader with an unreadable log, the only one that reached the gates' floor. Stepping down would not help there, since it would win again.
The followers already held the unreadable batches, as uncommitted ones. After such a read the leader now probes at its own commit position, which a majority has, and after which all batches are in memory.
It already did the like for purged batches. With that, 3,000 such seeds pass, and the simulator's persistent faults include `LOG_READ_ERRORS`.

**Wrong guess.** The first directed test killed the followers under load, and passed without the fix: a follower stores its commit position with each batch, so that is usually within the cache.
The followers must store several batches before the first of them commits.

**Cost.** A counter for each read from disk. Writes resume about 10 s after the read began.

**Tests.** `LeaderReadFaultTest`, whose cases with hung workers or a restarted leader fail without their fixes; `DiskFaultTest.leaderWithAHungLogReadStopsLeadingUntilTheReadReturns`, and `onlyVoterKeepsLeadingWhileALogReadHangs` for the exemption.
