# A subscription reported a false gap after its standby's promotion

**Found by** an independent tester (a model).

**How it showed.** The stream continued through the promotion. At its next start, the stored LSN was beyond the end of the stored timeline.

**Cause.** The timeline was read only at the start of a stream, and the stream does not announce another.

**Fix.** While the source is a standby, a second connection reads its timeline before each position is stored. A change ends the stream, and
the next one checks the new history. Accepting any later timeline would hide a standby that was promoted too early.

**Cost.** One more WAL sender on a standby, and a round trip for each batch.

**Test.** `SubscriptionStreamTest.streamThatOutlivesThePromotionOfItsStandbyReconnects`.
