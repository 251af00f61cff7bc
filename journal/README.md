# Journal

One file for each design decision, with the options, their measurements and the wrong guesses. An entry describes the code at the time of its
decision; [docs/](../docs/) describes the present. Entries on single bugs are in [bugs/](bugs/), named by their symptom.

## Start here

| Question | Entry |
|---|---|
| Why is the handoff a cursor, and not a key or a time? | [Watermarks and cursors](watermarks-and-cursors.md) |
| Why is there one sequencer? | [One log, or one per origin](one-log.md) |
| How do twenty joiners share one copy? | [Distributing chunks](chunk-distribution.md) |
| What limits a join? | [Where the time goes](time-account.md) |
| Why can an old disk not lose a commit? | [The recovery gate](recovery-gate.md) |
| Why does throughput hold under contention? | [Retry locks](retry-locks.md) |
| How are the promises tested? | [The deterministic simulator](simulator.md) |

## Consensus

- [Consensus: Ratis, MicroRaft or an own core](raft-core.md)
- [Review of the consensus core](consensus-review.md)
- [The recovery gate](recovery-gate.md)
- [What a gate and a `recover` must ask before they act](recovery-evidence.md)
- [The voter mark: a restart beside a dead voter, and an only voter on another machine](voter-mark.md)
- [Old voter sets, and what a node may take from its peers](old-voter-sets.md)
- [Two nodes are two voters](two-voters.md)
- [Keeping the voters spread over zones](zone-balance.md)
- [A faulty node must not be worse than a dead one](faulty-minority.md)
- [Detecting the loss of the leader](failure-detection.md)
- [Which voter should lead](leader-placement.md)
- [A majority that needs purged batches](purged-majority.md)
- [The rate after a failover](failover-rate.md)

## The log and the network

- [One log, or one per origin](one-log.md)
- [Watermarks and cursors](watermarks-and-cursors.md)
- [Change log: write behind, a sync mark, repair in place](change-log.md)
- [A redundant index for each log segment](segment-index.md)
- [Retention slots](retention-slots.md)
- [Relay tree for the tail](relay-tree.md)
- [Peer transport](transport.md)
- [Large log frames on four sockets](striped-log.md)

## Commits and strict reads

- [The commit path on one loop](commit-path.md)
- [The protocol between origins and the sequencer](commit-protocol.md)
- [Origins that count the majority](origin-quorum.md)
- [The round trips and waits of a transaction](round-trips.md)
- [The CPU time of the peer and log threads](peer-threads.md)
- [Where a transaction's CPU time goes](request-cost.md)
- [From 20,000 to 40,000 transactions a second on twelve 4-core machines](write-throughput.md)
- [A node whose host withholds its cores](slow-host.md)
- [The latency of a strict read](strict-reads.md)
- [Read indexes through the relay tree](read-index-tree.md)
- [A strict read during the sale](strict-read-latency.md)
- [Why new replicas miss their share of strict reads](read-convoys.md)
- [Autocommit writes without a read index, and retries inside the node](session-retry.md)
- [Outcomes and results that were not true](reported-outcomes.md)

## Locks and contention

- [One contention policy](contention.md)
- [A retry locks what its failed attempts accessed](retry-locks.md)
- [Hot rows](hot-rows.md)
- [Writers that wait for a faulty node or a long refresh](blocked-writers.md)
- [One streaming operator for row locks](streaming-locks.md)
- [Validating the end of a `SKIP LOCKED` result](skip-locked-phantoms.md)
- [The speed of a validated, ordered `SKIP LOCKED`](skip-locked-latency.md)
- [Every lock holder is validated, and table locks wait for row locks](lock-validation.md)
- [A lost explicit lock fails the commit](lock-epochs.md)
- [Advisory locks](advisory-locks.md)
- [Fencing a sequence that an open block has repositioned](sequence-fence.md)

## Joins: protocol

- [One state machine for joins and restarts](join-state-machine.md)
- [Storage generations: build the successor first, and delete last](storage-generations.md)
- [Chunk scheduling: a chain or many peers](chunk-scheduling.md)
- [Distributing chunks: claims, chains or trees](chunk-distribution.md)
- [Who uploads: the load on each link](relay-load.md)
- [Zones and groups of joiners](copy-groups.md)
- [Finishing a shard without its source](lost-source.md)
- [Rate control on a source](copy-rate-control.md)
- [Sharing a machine's processors with joiners](processor-sharing.md)
- [Membership traffic with 200 joiners](membership-traffic.md)
- [Mechanisms of the join: verdicts](join-deletions.md)

## Joins: reusing old files

- [Identifying table files by content](file-inventory.md)
- [Reusing files in the transfer](file-reuse.md)
- [Reuse without the original source](range-digests.md)
- [Rejoining by the log or by the files](rejoin-choice.md)

## Joins: speed

- [Where the time goes on separate machines](time-account.md)
- [Where the time goes on one machine](time-account-one-machine.md)
- [Joining 50 GB under load](join-50-gb.md)
- [Suspected faults of joins under load](suspected-join-faults.md)
- [The bulk path: from file to file](bulk-path.md)
- [A joiner's CPU](joiner-cpu.md)
- [From process start to the first copied byte](process-start.md)
- [A joiner's catch-up, and its fixed costs](catch-up.md)
- [Warming a joiner](warm-up.md)
- [The cost of compilation](compiler-cost.md)
- [Thread priorities across processes](thread-priorities.md)
- [Scaling the join on one machine](join-scaling.md)
- [Joiners on the machine of serving nodes](shared-machine.md)
- [Twenty joiners on one disk](shared-disk.md)
- [Twenty joins on one machine: the page cache, the disk and the compiler](deferred-sync.md)
- [Twenty joins on one machine: where the CPU time goes](one-machine-cpu.md)

## Identity and membership

- [Telling a moved data directory from a copy](node-identity.md)
- [Evidence of identity outside the data directory](identity-evidence.md)
- [Liveness, readiness and scale-down](membership-liveness.md)

## Storage

- [Routing by the first key column](shard-routing.md)
- [A sorted write buffer in front of RocksDB](write-buffer.md)
- [Compaction, compression and filters](rocksdb-settings.md)
- [Compaction that leaves static rows alone](compaction.md)
- [Column families](column-families.md)
- [Wide rows at 2 TB: blob files, leveled, universal or tiered](tiered-compaction.md)
- [Table files at 2 TB, and with many tables](table-files.md)
- [The bytes of a snapshot: packed tokens and dictionaries](stored-bytes.md)
- [Row pages: often read ranges without RocksDB](row-pages.md)
- [The store's cost in the first minutes of a sale](sale-storage-cost.md)
- [Reads of a table that exceeds memory](cold-reads.md)
- [Where a write of `shop` spends its time](shop-account.md)
- [The bytes that a staged load writes](staged-load-bytes.md)
- [Scans over deleted rows](deleted-rows.md)
- [Range deletions that do not stop the apply](deferred-deletions.md)
- [Freeing the space of dead rows](space-reclamation.md)
- [Dividing a node's memory](node-memory.md)
- [Sizing a node for 2 TB](sizing-2-tb.md)

## Damage and repair

- [I/O errors, directory syncs and permissions](disk-errors.md)
- [Keeping one node's memory error out of every copy](row-protection.md)
- [Deciding which copy is right](verify-disputes.md)
- [What a node does when `verify` finds it wrong](verify-repair.md)

## SQL: queries

- [SQL parser and plan cache](sql-parser.md)
- [SQL executor, catalog and sequences](sql-executor.md)
- [The read path: key gaps, a row cache and read-ahead](sql-read-path.md)
- [Planner statistics, and long key lists](planner-statistics.md)
- [Results that depend on the plan](plan-dependent-results.md)
- [Spilling queries to disk](query-spilling.md)
- [`UPDATE` and `DELETE` in bounded memory and linear time](streaming-modifications.md)
- [`pg_stat_statements` and `EXPLAIN ANALYZE`](statement-statistics.md)

## SQL: bulk writes and indexes

- [Large transactions](large-transactions.md)
- [Bulk writes](bulk-writes.md)
- [Checking the keys of `COPY` in sorted batches](copy-key-checks.md)
- [What a loaded row costs](load-cost.md)
- [Online index builds](sql-index-build.md)
- [Parallel, sorted, resumable index builds](sorted-index-build.md)
- [A layout for each index, and the rebuild of old ones](index-layouts.md)

## SQL: compatibility with PostgreSQL

- [Matching PostgreSQL's types and functions](types-and-functions.md)
- [Case mapping and regular expressions](case-mapping.md)
- [Stored expressions](stored-expressions.md)
- [Time zone rules are cluster data](time-zone-rules.md)
- [System catalogs](client-introspection.md)
- [Schemas, and catalog lookups by OID](schemas.md)
- [Roles and privileges](privileges.md)

## Connections and operations

- [Threads and memory of SQL connections](connection-threads.md)
- [A scheduler for statements](statement-scheduler.md)
- [Seeing and ending sessions](session-activity.md)
- [Traffic for new replicas, and a drain without errors](load-balancing.md)
- [Reloading users and certificates](secrets-reload.md)
- [The dashboard's health line and stale figures](dashboard.md)
- [Operators' files, a stalled log reader, and readiness](operator-input.md)

## Backups, change feed and migration

- [Backup as a join without membership](backup.md)
- [Restoring to any moment](log-archive.md)
- [An archive knows its parts](archive-manifest.md)
- [The first position of a restored cluster](restored-positions.md)
- [Backups and archives on object storage](object-storage.md)
- [Row changes in the log](row-changes.md)
- [The change feed](change-feed.md)
- [What a publication's name denotes along the log](publication-events.md)
- [Subscriptions, and a copy that resumes](subscriptions.md)
- [What makes a subscribed table ready, and a source trusted](subscription-verification.md)
- [A cutover that does not depend on the data's size](cutover.md)
- [The cutover's state machine](cutover-state-machine.md)
- [Equality at the moment of the switch](cutover-equality.md)

## Upgrades and formats

- [The cluster version: one phase, and a marker before the log](cluster-version.md)
- [Tagged messages, derived from records](tagged-messages.md)
- [Migrating the Ratis log](ratis-migration.md)

## Testing

- [The deterministic simulator](simulator.md)
- [Deliberate defects outside the product](deliberate-defects.md)
- [Fault tests for real processes](fault-tests.md)
- [Checking every transaction on every joiner](workload-checker.md)
- [Seeing each test fail on release 0.1.0](release-faults.md)
- [Tests that failed at random](random-test-failures.md)
- [The floor of `SerializabilityTest` failed after a change to staging](serializability-test-floor.md)

## Reviews and independent checks

- [Independent check of the promises](independent-check.md)
- [Independent check of 0.3.0](independent-check-0.3.0.md)
- [Check of the promises of 0.4.0](promise-check-0.4.0.md)
- [Review of the code against the design](design-review.md)
- [Review of the code of 0.4.0](code-review-0.4.0.md)
- [Suspected faults of `recover` and `confirm-move` that were not confirmed](recover-check-leads.md)
- [Suspected faults in consensus](suspected-consensus-faults.md)
- [Suspected faults in sessions](suspected-session-faults.md)
- [Suspected faults in cascades and schema changes](suspected-schema-faults.md)

## Benchmarks and earlier figures

- [The baseline](baseline.md)
- [The mix `shop`, and one command for separate machines](shop-benchmark.md)
- [A `shop` whose work does not grow](stationary-shop.md)
- [Latency across a window's end, and time to capacity](time-to-capacity.md)
- [Measuring overload and a login storm](overload-benchmark.md)
- [The figures of release 0.2.0](figures-0.2.0.md)
- [The figures of release 0.4.0](figures-0.4.0.md)
- [The figures of release 0.4.1](figures-0.4.1.md)
- [The main job beside 0.2.0](main-job-0.3.0.md)

## Replaced by an own Raft core

- [The consensus library, and how much of it is used](consensus-library.md)
- [Ratis's tail latency and CPU](ratis-latency.md)
