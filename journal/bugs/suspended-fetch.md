# A suspended `FETCH` moved its cursor too little

**Found by.** An independent tester (a model).

**How it showed.** After `FETCH 5` with an Execute limit of one row, the next `FETCH` returned row 2 instead of row 6.

**Cause.** A fetch reads from its cursor only as the client asks for rows.

**Fix.** The next fetch on that cursor first finishes the earlier one, whose rows are buffered if its portal is open.

**Rejected or failed.** Buffering at each suspension would stop `FETCH ALL` with a fetch size from streaming.

**Cost.** Those rows count toward the query memory.

**Test.** `PortalTest.suspendedFetchHasMovedItsCursor`
