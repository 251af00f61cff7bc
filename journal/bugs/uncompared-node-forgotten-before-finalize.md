# Before `finalize`, an uncompared directory served its wrong rows under a new node ID

**Found by** an independent tester (a model), who read [the earlier fix](uncompared-directory-serves-under-new-id.md) and then reproduced it.

**How it showed.** At cluster version 1, after `node remove`, `verify` and `node rejoin`, a node that had been left uncompared returned a sold
seat as free, although all nodes ran the new release.

**Cause.** At that version `verify` dropped the IDs of removed nodes from the list, so that nodes of 0.4.0 would not raise the alert for them.

**Fix.** A removed ID stays listed at every version. No format changes: 0.4.0 reads such a list between any `node remove` and its next `verify`.

**Cost.** While such an ID is listed, a node that runs 0.4.0 has `verifyMismatch`, and refuses nothing. Its upgrade ends that.

**Not covered.** A `verify` that a node of 0.4.0 coordinates still drops the ID.

**Test.** `VerifySimulationTest.removedNodeStaysUncomparedWithoutAnAlert`.
