# An upgraded subscription resumes on a restored source (open)

**Found by** an independent tester (a model). 0.4.0 has it for every subscription.

**How it shows.** A subscription from 0.4.0 receives no published transaction after its upgrade. Its source is then restored on the same
timeline, and loses an applied row. Once the source's log has passed the applied LSN, the subscription continues without an error.

**Cause.** [The history check](../subscription-verification.md#the-sources-history) needs a stored commit, and 0.4.0 stored none. Before
`finalize` none is stored at all.

**Not fixed.** None of these options was built.

| Option | Objection |
|---|---|
| Decode an earlier commit at the upgrade | PostgreSQL sends nothing before the slot's confirmed LSN. |
| Refuse a slot that is behind an unverified LSN | A crash, and on PostgreSQL 15 a clean restart, also returns the slot. An intact subscription would stop for good. |
| Commit a logical message on the source, and store that commit | Looks sound, but not on a standby, and the stream would then carry every other message too. |

The first published transaction after `finalize` ends the exposure.

**Test.** `SubscriptionUpgradeTest.restoredSourceIsAGapBeforeTheFirstTransactionAfterTheUpgrade`, which is expected to fail.
