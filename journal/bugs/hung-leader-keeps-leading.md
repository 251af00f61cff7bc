# A leader with hung workers keeps leading

**Open.** `bin/simulate 56144 1` at `45356db4` violates `progress`; no write is lost.

The leader of three voters has hung worker pools, and the two others restart 27 ms later. Their recovery gates open, and their logs end at position 72, while the leader's ends at 77.
They answer the leader, so they start no election, but they never take its last batches. For the minute of the check the leader reports that no majority can continue its log, and nothing commits.
Invariant 11 requires the two healthy voters to go on.

**Hypothesis, not confirmed.** The leader needs a disk read to continue their logs, and that read hangs. `Leader.isStalled` takes the lack of progress for followers behind the retention,
for whose copies a leader must stay. A leader whose own read is the cause should step down instead.

**Test.** `SimulatorTest.resumesWhenTheFollowersOfALeaderWithHungWorkersRestart` runs the seed. Any change to the simulated code can move the seed off this case, so its passing proves no fix: that needs a directed test.
