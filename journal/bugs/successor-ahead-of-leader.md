# Purged voters copied their shards forever beside a restarted leader

Found by the simulator's `liveness` invariant, in one of 20,000 seeds.

**Cause.** A leader that needs a purged voter commits nothing in its term, so after a restart its commit point can be behind what a replica has applied. The voter copied that replica's shards,
and its successor log ended at the leader's commit point. After 10 s it took the shards for a discarded history, and copied the same ones again.

**Fix.** The request for the commit point already carried the end of the successor log, which the leader commits if its own log has that cursor. It now carries the latest cursor of the log and the shards.
A shard's cursor is committed too, and the leader ignores one whose hash its log lacks.

**Test.** `PurgedMajorityTest.laggingVoterKeepsShardsThatAreAheadOfTheLeadersCommitPoint`.
