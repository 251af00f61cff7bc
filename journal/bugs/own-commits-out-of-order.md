# A client's own commits, learned out of order, gave a stale read

Found by the simulator, in one of 100,000 seeds.

**Symptom.** Two concurrent transactions of one simulated client learned their outcomes after a failover in the order 130, 129.
The client's next transaction read the older write. A SQL session runs one transaction at a time, and no way for it to get there
is known.

**Cause.** `OwnCommits` appended each commit to its list, and assumed that the positions ascend.

**Fix.** The list is sorted by position, and the required position never decreases.

**Cost.** None.

**Test.** `OwnCommitsTest`.
