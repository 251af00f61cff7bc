# A `SKIP LOCKED` cursor omitted a changed, unlocked row

**Found by** an independent tester (a model).

**How it showed.** A cursor was read to its end in fetches of two. Another session updated job 3 in between, which stayed new and unlocked. The
cursor omitted it, and its transaction committed.

**Cause.** The sequencer listed the changed candidates only if a request was not filled, but a request is one fetch, not the `LIMIT`. The origin
took every passed row that was not listed for locked.

**Fix.** The sequencer always lists them, and only a row that it has reported as locked is exempt from validation.

**Tests.** `SkipLockedIsolationTest.cursorDoesNotOmitARowThatChangedBetweenItsFetches`, `SkipLockedSerialOrderTest`.
