# An unsupported date in an unfetched row failed a cursor

Found by an independent tester (a model). `DECLARE` of a `SKIP LOCKED` cursor got `0A000` for a row that the client would never have fetched.

**Cause.** Rare date forms had moved from `22007` to `0A000`, and cursors had two lists of their own of the errors that belong to a row.

**Fix.** Both use `DeferredError.isDeferrable`.

**Cost.** None.

**Test.** `PortalTest.skipLockedCursorDefersTheRefusalOfAnUnsupportedValue`.
