# `log archive` exited if one endpoint stopped while it started

Found by an independent tester (a model). It exited with 3, although its other endpoints served.

**Cause.** It selected an endpoint by its status, and then asked that endpoint for its status again, without a fallback.

**Fix.** It uses the first answer, as `backup` and `log release` now do too. `--once` appends its barrier through another member if the endpoint
fails.

**Cost.** None.

**Test.** `ClusterConnectionTest.opensAlthoughTheEndpointStopsAfterItsFirstAnswer`.
