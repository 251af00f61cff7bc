# Warming the cache closed a damaged shard

**Symptom.** `FileReuseTest.reopensWithoutCompactionAShardWhoseCompactionReadsADamagedBlock` failed once: the shard was closed again after its reopening.

**Wrong guess.** A failed read had reported the shard while it was open, so the test was changed to wait until it is closed. But that test makes no read before its end.

**Cause.** A store that does not serve reads sampled keys of its write buffers every second, to load their blocks. If one lay in the damaged block, the failure closed the shard, like that of a flush.
A node whose only copy had just been reopened could lose it again while it caught up.
With the usual period, about 80 runs of the test passed. With the store's periodic tasks every 10 ms, 32 of 89 failed, 29 of them with a closed shard.

**Fix.** Those reads are optional, so their failures are ignored. Reads of clients and the scrub report the damage. At 10 ms none of 38 runs then failed.

**A second bug on that path.** A shard is reopened without compaction only if the engine has a background error. It asked RocksDB's counter, which omits failures of `CompactFiles`.
After a tiered compaction or a merge of small files had read a damaged block, an only copy therefore stayed closed. The engine now asks with an empty write, as its maintenance does.

**Tests.** `FileReuseTest.damagedBlockThatOnlyWarmsTheCacheLeavesTheShardOpen` and `TieredCompactionTest.reportsABackgroundErrorAfterReadingADamagedBlock`.
