# No leader after successive disk losses

**Open.** `bin/simulate 63909 1` at `45356db4` violates `liveness`; no write is lost.

The last fault is `LOST_MAJORITY`. Afterward two of five voters serve. Two hosts have empty directories and cannot register. Node 2 has an old log, and its recovery gate lacks the answers of nodes 3 and 4.
It tries to open a successor generation, which needs a leader. No election succeeds within the two minutes of the check.

**The cause is not established.** Old and empty voters are a majority here, so invariant 9 may require this wait, and the fault would then be in the simulator's budget of faults or in its operator. The status names `node confirm-disks` and `recover`; I tried neither by hand.

**Test.** `SimulatorTest.electsALeaderAfterSuccessiveDiskLosses` runs the seed. Any change to the simulated code can move the seed off this case.
