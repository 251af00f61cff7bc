# A shard with a wrong digest was copied from the same source again and again

An independent tester (a model) once saw a repair copy one shard 546 times in 92 s. No record of that run remains, so this cause is a likely one, not a
proven one.

**Symptom.** In the simulator, one of three sources has wrong digests, and the other two answer the joiner's comparison first. The joiner never serves.

**Cause.** The choice of a source is deterministic, and favors the node with the same files. After a mismatch, the joiner chose the same node again.

**Fix.** After a mismatch, the joiner avoids that shard's source for 30 s, unless there is no other. If the reference was wrong instead, that costs a
copy from another correct node.

**Cost.** The second copy reuses fewer files.

**Test.** `CopyFaultSimulationTest.copiesAShardWithAWrongDigestFromAnotherSource`.
