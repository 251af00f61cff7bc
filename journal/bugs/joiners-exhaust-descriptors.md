# Joiners took the last descriptors of the voters

An independent tester (a model) found it on real processes.

**Symptom.** Twenty joiners connected to three voters that had 100 free descriptors each. The voters could not open their log or term file,
and exited.

**Cause.** Only a joiner checked its descriptors. The peer port and the SQL port accepted connections until none was left.

**Fix.** A joiner that is no voter says so in its preamble. A serving node refuses it below 96 free descriptors, and sets 8 more aside for
each joiner that it has admitted in the last 30 s, so that some joiners finish instead of all holding a part of their connections. The
joiner's `waitReason` names the node. The SQL port refuses with `53300` below 64.

**Cost.** The preamble has a new flag. A node with fewer than 104 free descriptors admits no joiner, not even the replacement of a voter.
HTTP connections are not counted against the reserve.

**Test.** `NettyNetworkTest.refusesOnlyJoinersWhileFewDescriptorsAreFree` and `admittedJoinerGetsItsConnectionsBeforeAnotherIsAdmitted`;
`LocalLimitsTest.joinerWaitsWhileItsSourceHasFewFreeDescriptors`.
