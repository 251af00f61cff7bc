# A voter whose pinned log had filled its disk never finished its repair

Found by an independent tester (a model). It was a regression from [keeping that log](repairing-voter-purges-its-log.md).

**Symptom.** One of three voters was down, and another copied damaged shards as a voter. Its log filled its disk. After the absent
voter had returned, it still waited for space, and the cluster tolerated no further failure.

**Cause.** The node asked for its demotion once, when that was impossible, and it keeps its log for as long as it votes.

**Fix.** While it keeps the log, it asks again every 10 s. The demotion commits only once the returned voter has acknowledged it,
and so has the log.

**Failed attempt.** The first version started the timer only at a node's first registration, so no restarted voter asked again. Reading found that; the test had
used only new nodes, and now runs with a restart too.

**Cost.** One request every 10 s during such a repair.

**Test.** `RepairingVoterLogTest.givesUpItsVoteAndItsLogOnceTheAbsentVoterReturns`.
