# A rename that 0.4.0 had logged beside a row change still skipped the backlog

**Found by** an independent tester (a model), whose consumer lost 41 of 1,600 transactions in a cluster of both releases.

**How it showed.** One transaction under cluster version 1 renamed or created a publication, and then changed one of its tables. A consumer
that was behind got that change, without the earlier ones and without an error.

**Cause.** Without a [logged event](../publication-events.md), the event is inferred at the commit. The search had already met the new name in
the row change, and concluded that the publication had had it all along.

**Fix.** A row change decides only at its commit, after the inferred events.

**Test.** `FeedUpgradeTest.eachReleaseStreamsTheLogOfTheOtherWithTheSameLsns`.
