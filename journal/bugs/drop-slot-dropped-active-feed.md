# Without a majority, `log drop-slot` dropped the slot of a connected consumer

**Found by** an independent tester (a model).

**How it showed.** The command said that the nodes drop the slot unless its owner runs. Once the voter was back, the connected consumer got `replication slot "sale" does not exist`.

**Cause.** The command checked for a running owner only for archives. A connected consumer keeps its owner epoch, so the pending drop matched.

**Fix.** The command first asks every member whether it streams the slot, as `pg_drop_replication_slot` does, and refuses if one does.

**Test.** `SlotRemovalTest.dropSlotKeepsAFeedWhoseConsumerIsConnected`.
