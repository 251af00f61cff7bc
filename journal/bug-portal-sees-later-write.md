# A portal saw a write that followed its Bind

**Found by.** Reading; an independent tester (a model) reproduced it.

**How it showed.** Bind of a query, an `INSERT`, and then the portal's first Execute returned the new row.

**Cause.** A portal began to run at its first Execute, and only running portals were detached before a write.

**Fix.** A write first starts every bound query that has no effects, and detaches it with the others.

**Rejected or failed.** The first version also started queries with `currval`, which then returned the value from before the write. A tester found that. They now begin at their Execute.

**Cost.** Such a result is buffered, as a cursor's is, so a large one fails the write with `53200`. A bound statement that locks or writes still begins at its Execute.

**Test.** `PortalTest.boundQuerySeesNoLaterWrite`
