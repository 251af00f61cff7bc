# The archiver waited for a replica that was down

**Found by** an independent tester (a model).

**How it showed.** `log archive --once` took 21 s instead of 4.

**Cause.** Four of its reports waited for the timeout of every member.

**Fix.** They wait only for members that are not down and have answered their last report. The decision that there is a gap still waits for all.

**Test.** `ArchiveSourcesTest.doesNotWaitAgainForAMemberThatHasFailedItsLastReport`.
