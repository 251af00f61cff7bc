# A starting node reset connections to its ports

**Found by.** CI.

**How it showed.** `MembershipTest.rollingRestartByReadinessAlwaysLeavesAMajority` sometimes got a connection reset during its TLS handshake, while it
polled a starting node.

**Cause.** Before it registers, a node checks that its three addresses are free. The check listened on them and closed the sockets, which reset every
connection that the kernel had accepted meanwhile. This cause was found by reading; the test's failure was not reproduced.

**Fix.** The check binds without listening, so clients are refused until the real listener exists. Such sockets can share an address, so the check
compares the three itself.

**Rejected or failed.** Retrying in the test would have hidden resets of a serving node too.

**Cost.** None.

**Test.** `ListenAddressCheckTest`
