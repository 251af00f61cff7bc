# A refused `recover` made `--skip-table-check` fail

**Found by** an independent tester (a model).

**How it showed.** The only survivor was still running, and had a damaged table file. `recover` refused and named `--skip-table-check`, which then found "no complete and verified copy" until a restart.

**Cause.** The [table check](recover-accepts-damaged-tables.md) marks the file as suspected, so the scrub reported it at once. Without a sequencer the view still listed the dead members as serving, and the node gave up the shard to copy it from them.
The periodic scrub could do the same.

**Fix.** After a report of the scrub, `SnapshotSource` starts the repair only after another member has answered with an offer. Otherwise the shard stays open, and the scrub reports it again after a minute.

**Failed attempt.** The same rule for damage that a checkpoint finds failed `RepairSimulationTest.nodesThatFindDamageInTheSameOpenShardAtOnceServeAgain`. That report need not repeat, so its repair still starts at once.

**Cost.** One request to each serving member before a repair. A repair starts a minute later if none answers within 5 s.

**Test.** `DamagedSurvivorTest.skipsTheTableCheckAfterTheScrubHasReportedTheDamage`.
