# A restart kept a dropped table's space

An independent tester (a model) found it on real processes.

**Symptom.** A table of 240 MiB was dropped while an older reader was open, and the node was restarted. Its files stayed.

**Cause.** `SpaceReclaimer` had the deleted ranges only in memory.

**Fix.** The ranges are written with the deletion, under the shard's private key `00 64`, and measured again after a start. A copy of the
shard has them too.

**Cost.** A new key, which earlier releases ignore. Ranges that an earlier release has already forgotten are freed only by ordinary
compaction.

**Test.** `RocksDbEngineTest.freesDiskSpaceOfARangeThatWasDeletedBeforeARestart`.
