# A prepared `timestamptz` literal took the zone of its execution

**Found by.** An independent tester (a model).

**How it showed.** An `INSERT` that was prepared under UTC stored an instant five hours later after `SET TIME ZONE`.

**Cause.** Plans are shared between statements that differ in their literals, so literals are parsed at each execution, with the session's zone then.

**Fix.** `PREPARE` and Parse record the session's zone in the statement.

**Cost.** None.

**Test.** `QueryProtocolTest.preparedLiteralKeepsTheTimeZoneOfItsParse`; `add_opening` in `sessions.sql`
