# A damaged backlog stalls a returning replica (open)

Found by an independent tester (a model). A replica was down during 60 MB of commits, and one bit of a closed segment changed on the only voter, whose
shards were intact and flushed. The replica stayed in `CATCHING_UP` for all 150 s of the run, and retried every second with `refusal=DAMAGED`. By reading,
that lasts until the voter purges the segment. Three voters with the same damage have the same effect, also in 0.3.0. No data is lost.

**Cause.** `UpstreamSearch.isOnlyDelayed` treats `DAMAGED` as a repair in progress, without a timeout. `LogRepairer` discards the damage only if a serving
peer has purged it. So the replica never copies the shards, as it does if the segment is missing.

**No fix was attempted.** A fix makes a replica discard its shards in a new case. It must also change `ContinuationProbe.recordAnswer`, which judges a
peer by its log's bounds alone, and would cancel the copy while a voter does not serve.

**Test.** `DamagedBacklogTest.replicaServesIfItsBacklogIsDamagedOnEveryPeer` is expected to fail. `replicaReplaysTheSameBacklogIfItIsIntact` is its control.
