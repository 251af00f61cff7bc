# Journal

One file for each design decision, with the options, their measurements and the wrong guesses. An entry describes the code at
the time of its decision; [docs/](../docs/) describes the present.

## The log and consensus

- [One log, or one per origin](one-log.md)
- [Watermarks and cursors](watermarks-and-cursors.md)
- [Change log: write behind, a sync mark, repair in place](change-log.md)
- [Consensus: Ratis, MicroRaft or an own core](raft-core.md)
- [Review of the consensus core](consensus-review.md)
- [The recovery gate](recovery-gate.md)
- [Old voter sets, and what a node may take from its peers](old-voter-sets.md)
- [A faulty node must not be worse than a dead one](faulty-minority.md)
- [Detecting the loss of the leader](failure-detection.md)
- [Which voter should lead](leader-placement.md)
- [A majority that needs purged batches](purged-majority.md)
- [The rate after a failover](failover-rate.md)
- [Relay tree for the tail](relay-tree.md)
- [Peer transport](transport.md)
- [Migrating the Ratis log](ratis-migration.md)

## Commits

- [The commit path on one loop](commit-path.md)
- [Origins that count the majority](origin-quorum.md)
- [The protocol between origins and the sequencer](commit-protocol.md)
- [The round trips and waits of a transaction](round-trips.md)
- [The latency of a strict read](strict-reads.md)
- [One contention policy](contention.md)
- [Hot rows](hot-rows.md)
- [Writers that wait for a faulty node or a long refresh](blocked-writers.md)
- [Bulk writes](bulk-writes.md)
- [Large transactions](large-transactions.md)
- [Outcomes and results that were not true](reported-outcomes.md)
- [Autocommit writes without a read index, and retries inside the node](session-retry.md)
- [From 20,000 to 40,000 transactions a second on twelve 4-core machines](write-throughput.md)

## Joins

- [One state machine for joins and restarts](join-state-machine.md)
- [Telling a moved data directory from a copy](node-identity.md)
- [Evidence of identity outside the data directory](identity-evidence.md)
- [Seeing each test fail on release 0.1.0](release-faults.md)
- [Liveness, readiness and scale-down](membership-liveness.md)
- [Chunk scheduling: a chain or many peers](chunk-scheduling.md)
- [Who uploads: the load on each link](relay-load.md)
- [Rate control on a source](copy-rate-control.md)
- [Identifying table files by content](file-inventory.md)
- [A joiner's CPU](joiner-cpu.md)
- [Joiners on the machine of serving nodes](shared-machine.md)
- [Scaling the join on one machine](join-scaling.md)
- [From process start to the first copied byte](process-start.md)
- [Warming a joiner](warm-up.md)
- [Backup as a join without membership](backup.md)
- [The baseline](baseline.md)
- [Twenty joins on one machine: the page cache, the disk and the compiler](deferred-sync.md)
- [Twenty joins on one machine: where the CPU time goes](one-machine-cpu.md)
- [Reusing files in the transfer](file-reuse.md)
- [Reuse without the original source](range-digests.md)
- [Rejoining by the log or by the files](rejoin-choice.md)
- [Distributing chunks: claims, chains or trees](chunk-distribution.md)
- [Mechanisms of the join: verdicts](join-deletions.md)
- [What a node does when `verify` finds it wrong](verify-repair.md)

## Storage

- [Routing by the first key column](shard-routing.md)
- [A sorted write buffer in front of RocksDB](write-buffer.md)
- [Compaction that leaves static rows alone](compaction.md)
- [Compaction, compression and filters](rocksdb-settings.md)
- [Table files at 2 TB, and with many tables](table-files.md)
- [Scans over deleted rows](deleted-rows.md)
- [I/O errors, directory syncs and permissions](disk-errors.md)
- [Dividing a node's memory](node-memory.md)
- [Reads of a table that exceeds memory](cold-reads.md)

## SQL and operations

- [SQL parser and plan cache](sql-parser.md)
- [SQL executor, catalog and sequences](sql-executor.md)
- [The read path: key gaps, a row cache and read-ahead](sql-read-path.md)
- [Online index builds](sql-index-build.md)
- [Matching PostgreSQL's types and functions](types-and-functions.md)
- [System catalogs](client-introspection.md)
- [Threads and memory of SQL connections](connection-threads.md)
- [Traffic for new replicas, and a drain without errors](load-balancing.md)
- [Reloading users and certificates](secrets-reload.md)
- [The dashboard's health line and stale figures](dashboard.md)
- [Advisory locks](advisory-locks.md)
- [Seeing and ending sessions](session-activity.md)
- [Stored expressions](stored-expressions.md)
- [Case mapping and regular expressions](case-mapping.md)
- [Operators' files, a stalled log reader, and readiness](operator-input.md)
- [Restoring to any moment](log-archive.md)

## Checks

- [The deterministic simulator](simulator.md)
- [Deliberate defects outside the product](deliberate-defects.md)
- [Fault tests for real processes](fault-tests.md)
- [Tests that failed at random](random-test-failures.md)
- [Checking every transaction on every joiner](workload-checker.md)
- [The mix `shop`, and one command for separate machines](shop-benchmark.md)
- [Independent check of the promises](independent-check.md)
- [Independent check of 0.3.0](independent-check-0.3.0.md)
- [The figures of release 0.2.0](figures-0.2.0.md)
- [The main job beside 0.2.0](main-job-0.3.0.md)
- [Review of the code against the design](design-review.md)

## Replaced by an own Raft core

- [The consensus library, and how much of it is used](consensus-library.md)
- [Ratis's tail latency and CPU](ratis-latency.md)
