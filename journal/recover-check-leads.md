# Suspected faults of `recover` and `confirm-move` that were not confirmed

| Suspicion | Method | Result |
|---|---|---|
| `LogVerifier` refuses because of damage that no shard needs | `DamagedSurvivorTest.recoversIfTheLogIsDamagedOnlyBeforeTheShards`, and reading | The recovery succeeds. The verifier calls `ChangeLog.read` from the shards' cursors, as apply does, so what it cannot read would also stall that node's apply. |
| A voter with a full disk counts when the leader offers a skip | The scenario of `PurgedMajorityTest` with a full disk, in the simulator | No skip, because that voter refuses heartbeats too. [One with paused appends did count](bugs/skip-counted-paused-voter.md). |
| `confirm-move` silently loses the end of a cut log at the node's own address | One real process with a damaged log manifest and entry | `/status` says that the command loses the later commits. [After a move it did not](bugs/confirm-move-loses-marked-commits.md). |

Not run: `confirm-move` on an only voter whose log was cut before its shards. By reading, the shards then never serve, and their files stay. That needs another node or a backup,
[as with `recover`](bugs/recover-accepts-log-behind-shards.md).
