# `recover` accepted a log that the shards could not replay

Found by an independent tester (a model).

The voter was lost, and one bit had changed in a log entry that the survivor's shards had not flushed. `recover` printed "Kept: every transaction" and said to
empty the lost nodes. Apply then stalled at that entry, and a second `recover` was refused because the survivor led.

**Cause.** The plan judged logs by their bounds, and shards by the existence of their directories.

**Fix.** `ReplayCheck` requires a copy of every shard that opens and can reach the kept position. It asks the source first, and other survivors for the shards
that remain. `LogVerifier` reads a node's log from its shards' cursors, and the source's log from the end of that node's. It repairs damage from the other
survivors. If a shard remains, the command refuses, and runs the same check without the source to name a survivor that works.

**Rejected.**

- Falling back to a shorter log without a refusal. The damaged node would discard what can be the last copy of the later commits.
- Combining the nodes' readable ranges without a repair. A damaged entry also hides the intact ones after it in its segment.

**Cost.** Both runs of `recover` open the closed shards and read the unapplied log. A request times out after 30 s; a slow result is kept for one repetition, so a
long backlog cannot prevent the recovery. There are two new peer methods, `consensus.readShardCursor` and `consensus.verifyLog`. A [later fix](recover-accepts-damaged-tables.md)
also reads the table files.

**Test.** `DamagedSurvivorTest`: `refusesALogThatTheShardsCannotReplay`, `refusesAShardThatWaitsForTheReplayOfAnother`, `refusesAShardThatDoesNotOpen` and
`namesAnIntactSurvivorWithAShorterLog`. The two `recoversIf` tests cover recoveries that must not be refused.
