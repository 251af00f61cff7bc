# A statistics refresh aborted a block that reloaded a table

**Found by** an independent tester (a model).

**How it showed.** A block ran `TRUNCATE` or `DROP INDEX`, and then wrote over 8 MiB. Its `COMMIT` got `40001` with no other client, or after
another session's `ANALYZE`.

**Cause.** The block had staged the deletion of the old indexes' statistics. The refresh wrote the same keys, and an ordinary write discards an
open stage that it conflicts with. Staging the writes before a released savepoint made more blocks do that.

**Fix.** The transaction that stores statistics calls `yieldToStages`, so its commit fails where it would discard a stage. The check is part of
the commit plan, which the sequencer validates, so it also covers a concurrent flush. A later refresh collects the statistics again.

**Cost.** `ANALYZE` stores nothing for a table while such a block is open.

**Test.** `LargeModificationTest.statisticsDoNotAbortAStagedBlockThatDeletesThem`.
