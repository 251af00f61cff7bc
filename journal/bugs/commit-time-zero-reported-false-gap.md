# A restart of an intact source stopped a subscription with a false gap

**Found by** an independent tester (a model). No release had it.

**How it showed.** A session with a replication origin committed, and PostgreSQL restarted. Every attempt then ended with "the source has an
unknown transaction".

**Cause.** The stream has the origin's commit time, which is 0 unless the session sets one. `SourceCommit` used 0 for "no commit", so [the
history check](../subscription-verification.md) did not expect the repeated transaction.

**Fix.** The timestamp is optional. No sentinel would do, because a session can set any value.

**Test.** `SubscriptionStreamTest.continuesAfterACrashThatFollowsACommitWithoutATimestamp`.
