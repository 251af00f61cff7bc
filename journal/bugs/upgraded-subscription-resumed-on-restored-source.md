# An upgraded subscription resumes on a restored source

**Found by** an independent tester (a model). 0.4.0 has it for every subscription.

**How it shows.** A subscription from 0.4.0 receives no published transaction after its upgrade. Its source is then restored on the same
timeline, and loses an applied row. Once the source's log has passed the applied LSN, the subscription continues without an error.

**Cause.** [The history check](../subscription-verification.md#the-sources-history) needs a stored commit, and 0.4.0 stored none. Before
`finalize` none is stored at all.

**Fix.** If the first commit that a subscription stores after `finalize` is none of the source's, it commits a logical message there, and stores
that as a `SourceMarker`. If the slot is later behind the unrecorded transactions, the subscription decodes the slot without consuming it, and
requires the message. A crash keeps it, and a restore does not. Only the last two options were built.

| Option | Result |
|---|---|
| Decode an earlier commit at the upgrade | PostgreSQL sends nothing before the slot's confirmed LSN. |
| Compare the tables | Takes a full scan after each restart, and cannot tell a client's write here from a lost transaction. |
| Receive the message in the stream | The stream would carry every other message too, of any size. |
| Refuse a slot that has returned behind a confirmed LSN | A crash also returns it, so an intact subscription stops. **Used only** for a standby, or a user that may not commit a message. The error names the `pg_replication_slot_advance` that continues it. |
| **Search the message with `pg_logical_slot_peek_binary_changes`** | Chosen. The source filters, and only after a restart. |

**Cost.** One transaction on the source, whose other consumers can receive a message with the prefix `turnstile`.

**Inherent.** The source can be restored before the subscription has first connected after `finalize`. The subscriber then has only an LSN, and
the source a slot behind it. A crash after which no published transaction is repeated leaves the same state, and so does a subscriber that
stopped before its confirmation, as in a rolling upgrade. No rule refuses the restore and accepts those.

**Test.** `SubscriptionUpgradeTest.restoredSourceIsAGapBeforeTheFirstTransactionAfterTheUpgrade`. Its last assertion, the inherent case, is
expected to fail.
