# A commit that a sequencer kept refusing as stale got `57P03`

Found by [a variant of `SerializabilityTest`](../serializability-test-floor.md). No release had it.

**How it showed.** The node retried a transaction after conflicts, and a cut of 10 s hit each of its commits. The sequencer answered each one afterward, but the fourth cut gave `57P03`.

**Cause.** A submission inherits [the limit on lost sessions](resent-commit-never-times-out.md) from the refused one before it. It did so after any refusal, and the 30 s included refreshes, lock waits and retries.

**Fix.** A refusal in the term of the first loss resets the count. Across terms the count is inherited, but only the time without an answer counts toward the 30 s.

**Result.** With two real nodes, the transaction above commits after six cuts.

**Not changed.** Four or more terms that end with the commit unanswered, for over 30 s in total, still give `57P03`. The origin cannot tell them from terms that the commit's own replication ends.

**Tests.** `OverloadTest.refusedCommitOutlastsManyLostSessionsOfOneTerm` and `refusedCommitOutlastsManyShortFailovers`.
