# A cursor's parameter values count toward no budget (open)

Found during work on the connections' allowances. On a real node, three connections exhausted its heap.

**Cause.** `DECLARE` keeps the bound values of its query, and charges them to no account.

**Fix.** None yet.

**Test.** The expected failure `PortalTest.cursorIsChargedForItsParameters`.
