# An inactive standby of the source was reported as a gap

**Found by** an independent tester (a model). No release had it.

**How it showed.** While a standby in `synchronized_standby_slots` of PostgreSQL 18 was down, the subscription failed with the hint to empty
its tables.

**Cause.** Every warning with `55000` counted as [a missing publication](subscription-skipped-missing-publication.md). The WAL sender also
uses that state while it waits for a standby.

**Fix.** Warnings from the routine `StandbySlotsHaveCaughtup` are ignored. Matching the routine of the missing publication instead would lose
changes silently if PostgreSQL renamed it.

**Test.** `SubscriptionStreamTest.waitForAnInactiveStandbyIsNoGap`.
