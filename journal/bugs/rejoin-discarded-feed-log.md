# A restarted node deleted the last copy of a replication slot's log

**Found by** an independent tester (a model).

**How it showed.** A node returned after joins and 300 MB of writes, estimated that a copy was faster than replay, and deleted its log. The consumer got `55000`. In the simulator, the discard of an unreadable segment did the same.

**Cause.** Feeds had a kind of pin of their own, which only the purge respected.

**Fix.** Archives and feeds share one kind of pin, so the choice of a copy, the replacement of a slow tail and the repair treat them alike.

The separate kind had a reason: a lagging voter can wait for the discard of damage, and dropping a replication slot in SQL needs that voter for a majority. `log drop-slot` therefore gives up a feed's slot without a majority, as `log release` does for archives.

**Cost.** Beside a stopped consumer, a returning node replays even if that is slower, and damage that no node can repair needs the operator to drop the slot.

**Tests.** `RejoinSimulationTest.replicaReplaysALongBacklogIfAFeedHasNotReadItsLog`, `DamageDiscardTest.feedPreventsTheDiscardUntilItsSlotIsDropped`, `SlotRemovalTest.dropSlotGivesUpAFeedOnlyWithoutAMajority`.
