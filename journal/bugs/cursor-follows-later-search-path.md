# A cursor returned another schema's rows

**Found by** an independent tester (a model).

**How it showed.** If `search_path` or the role changed between `DECLARE ... FOR UPDATE` or Bind and the first fetch, the rows came from the
table that the name meant afterward.

**Cause.** A bound portal is planned at its first Execute, and a locking cursor is planned again at its first fetch. Both read the session's
present settings, as did `regclass` literals and sequence names during the execution.

**Fix.** Bind and the start of a statement capture a `StatementScope`, which is the identity and the search path. Planning and the names in the
execution use it. The session shares one scope until a setting changes, so a Bind allocates nothing more.

**Test.** `PortalTest.portalAndCursorKeepTheirSearchPath`.
