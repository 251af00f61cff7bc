# A repair deletes a shard's table files before it has a replacement (open)

Found by an independent tester (a model), on real processes.

- **The sources are lost during the copy** (3 of 3 runs). One node's table reads got `EIO` for under a second, and no file changed. The node began to copy the shard, and its
  sources were then lost for good. `recover` reported "no complete and verified copy", also after a restart. All 600 rows survived if the sources returned, or were lost
  [before the `EIO`](bug-shard-not-reopened-without-sequencer.md). After one flipped bit, the same sequence keeps `recover --skip-table-check` from salvaging the other tables (2 of 2).
- **Each of three voters has one damaged block in the same shard** (2 of 2). No node was lost. Two retired the shard at the third's offer, and the third then lost its own
  while it opened a snapshot. All SQL stopped, also after a restart, and `recover --skip-table-check` reported "nothing to recover".
  [join.md](../docs/join.md#when-something-fails) promises that such nodes serve again. With one intact node, the repair succeeds.

**Cause.** `ShardedStore.linkReusableFiles` retires the shard, which forbids its reopening, as soon as a source's manifest arrives. `SpareFiles.linkFiles` then deletes every table
file that is not byte-identical with one of the source, regardless of free space. A manifest proves neither that the source's files are intact nor that they will arrive.

**No fix has been attempted.** A sketch, untested:

1. Close the old shard, but keep its whole directory until `installShard` has made a verified replacement durable. Link the reusable files from there.
2. If no source remains, let `tryReopenShard` open that directory, also after a restart, and restore its verification status. Keep the log from its cursor until then.
   A shard that was discarded as stale or for a digest mismatch must stay retired.
3. This needs disk space for both copies. Without it, wait and alert, because the old files can be the last copy.

`FileReuseTest.deletesOldFilesThatAreNotNeededBeforeTheFetch` asserts the early deletion, and would have to change.

**Tests**, marked as expected failures: `DamagedSurvivorTest.intactShardSurvivesTheLossOfItsSourceDuringARepair` and `votersWithDamageInTheSameShardServeAgain`.
The second shows only that the two voters that retired the shard do not serve again. Its third voter keeps serving, so no test reproduces the stop of all SQL.
