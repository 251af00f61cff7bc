# `verify` reported a difference while an endpoint was starting

Found by an independent tester (a model). `verify` exited with 5 and scanned nothing if one of its endpoints had not yet contacted the cluster.

**Cause.** The empty cluster ID of that node counted as another cluster's.

**Fix.** `verify` scans the members, names the endpoint, and exits with 3, because that node was not verified.

**Test.** `OperationsTest.verifyTakesNoStartingEndpointForAnotherCluster`.
