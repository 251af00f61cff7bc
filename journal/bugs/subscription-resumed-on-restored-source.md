# A subscription resumed on a source that had lost transactions

**Found by** an independent tester (a model).

**How it showed.** After the restore of a volume snapshot the subscription stopped, but continued once the source's log had passed its LSN:
732 rows were missing, and 1,000 extra.

**Cause.** The check compared the system ID, the timeline and the end of the log. All three match again after enough writes.

**Fix.** The LSN and the timestamp of the last commit are stored with the position, from cluster version 2 on. A source whose slot is behind
must [send exactly that commit again](../subscription-verification.md#the-sources-history) before anything is applied or confirmed.

**Test.** `SubscriptionStreamTest.restoredSourceOnTheSameTimelineStaysAnError` and `continuesAfterACrashOfTheSource`.
