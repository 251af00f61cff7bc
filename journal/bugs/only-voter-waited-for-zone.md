# Three serving nodes had one voter while a joiner from another zone copied

Found by reading, after an independent tester (a model) had listed two pages of the manual as contradictory.

**How it showed.** Three real nodes served in zone `a`, and a fourth copied slowly in zone `b`. The cluster kept one voter, so each commit was on one disk, against [P1](../../docs/guarantees.md#promises).
A large copy takes hours.

**Cause.** Growth of the voters waits for a joiner from a zone with fewer voters. `VoterPlanner` applied that to an only voter too.

**Fix.** An only voter never waits. Growing to two voters and waiting there was rejected without a trial: a failure of either would stop writes.

**Cost.** The first three voters are more often in one zone. That zone then keeps a majority until there are five voters, and a further node of another zone has served for a day.

**Test.** `VoterPlannerTest.onlyVoterWaitsForNoJoinerInAnotherZone`.
