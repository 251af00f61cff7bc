# `recover` accepted a survivor with a damaged table file

**Found by** reading, and reproduced on real processes.

**How it showed.** One bit had changed in a table file of the only survivor. `recover` printed "Kept: every transaction", and said to empty the other node. The first query ended the service.

**Cause.** The check opened each shard as a start does, which trusts a file with its recorded size and modification time.

**Fix.** `TableFileChecker` reads every table file of the copy that the plan counts on. A shard with a damaged file is no copy: another survivor must have it, or the command refuses.
The reads continue after a request's timeout, on their own threads, and the process remembers the intact files for 12 hours. So a repetition resumes, and the second run reads nothing twice.

**Cost.** The first run reads all data once, and must be repeated if that takes over 30 s. A refusal alone would have made all rows unreachable for one bad block in the last copy,
so `--skip-table-check` keeps the earlier behavior. `consensus.readShardCursor` has a new field.

**Tests.** `DamagedSurvivorTest.refusesAShardWithADamagedTableFile` and `FileReuseTest.checkForARecoveryFindsDamageInATrustedFile`.
