# `node remove` failed if its endpoint was removed meanwhile

**Found by** an independent tester (a model).

**How it showed.** While one command waited for a node to drain, another removed its endpoint. The first exited with 3, although other endpoints served and the removal completed.

**Cause.** The command selected its endpoint once.

**Fix.** If the endpoint exits or stops serving, the request goes to the next serving endpoint or member of the same cluster. A refusal counts as success only if that node
has applied what the first had committed, and no longer lists the member. A timeout is not repeated.

**Cost.** One status request after a refusal.

**Tests.** `NodeCommandTest.removalContinuesWithAnotherEndpoint` and the two tests after it.
