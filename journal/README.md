# Journal

One file for each design decision, with the options, their measurements and the wrong guesses, and one for each [bug](#bugs). An entry describes the code at
the time of its decision; [docs/](../docs/) describes the present.

## The log and consensus

- [One log, or one per origin](one-log.md)
- [Watermarks and cursors](watermarks-and-cursors.md)
- [Change log: write behind, a sync mark, repair in place](change-log.md)
- [A redundant index for each log segment](segment-index.md)
- [Consensus: Ratis, MicroRaft or an own core](raft-core.md)
- [Review of the consensus core](consensus-review.md)
- [The recovery gate](recovery-gate.md)
- [The voter mark: a restart beside a dead voter, and an only voter on another machine](voter-mark.md)
- [Old voter sets, and what a node may take from its peers](old-voter-sets.md)
- [A faulty node must not be worse than a dead one](faulty-minority.md)
- [Detecting the loss of the leader](failure-detection.md)
- [Which voter should lead](leader-placement.md)
- [A majority that needs purged batches](purged-majority.md)
- [The rate after a failover](failover-rate.md)
- [Relay tree for the tail](relay-tree.md)
- [Peer transport](transport.md)
- [Large log frames on four sockets](striped-log.md)
- [Tagged messages, derived from records](tagged-messages.md)
- [The cluster version: one phase, and a marker before the log](cluster-version.md)
- [Migrating the Ratis log](ratis-migration.md)
- [Suspected faults in consensus](suspected-consensus-faults.md)
- [Suspected faults in sessions](suspected-session-faults.md)
- [Suspected faults in cascades and schema changes](suspected-schema-faults.md)

## Commits

- [The commit path on one loop](commit-path.md)
- [The CPU time of the peer and log threads](peer-threads.md)
- [Where a transaction's CPU time goes](request-cost.md)
- [Origins that count the majority](origin-quorum.md)
- [The protocol between origins and the sequencer](commit-protocol.md)
- [The round trips and waits of a transaction](round-trips.md)
- [The latency of a strict read](strict-reads.md)
- [Read indexes through the relay tree](read-index-tree.md)
- [A strict read during the sale](strict-read-latency.md)
- [One contention policy](contention.md)
- [A retry locks what its failed attempts accessed](retry-locks.md)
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
- [Two nodes are two voters](two-voters.md)
- [Keeping the voters spread over zones](zone-balance.md)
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
- [The cost of compilation](compiler-cost.md)
- [Thread priorities across processes](thread-priorities.md)
- [Twenty joiners on one disk](shared-disk.md)
- [Where the time goes on separate machines](time-account.md)
- [Where the time goes on one machine](time-account-one-machine.md)
- [Reusing files in the transfer](file-reuse.md)
- [Reuse without the original source](range-digests.md)
- [Rejoining by the log or by the files](rejoin-choice.md)
- [Storage generations: build the successor first, and delete last](storage-generations.md)
- [Distributing chunks: claims, chains or trees](chunk-distribution.md)
- [The bulk path: from file to file](bulk-path.md)
- [Zones and groups of joiners](copy-groups.md)
- [Finishing a shard without its source](lost-source.md)
- [Membership traffic with 200 joiners](membership-traffic.md)
- [Mechanisms of the join: verdicts](join-deletions.md)
- [Deciding which copy is right](verify-disputes.md)
- [What a node does when `verify` finds it wrong](verify-repair.md)

## Storage

- [Keeping one node's memory error out of every copy](row-protection.md)
- [Routing by the first key column](shard-routing.md)
- [A sorted write buffer in front of RocksDB](write-buffer.md)
- [Compaction that leaves static rows alone](compaction.md)
- [Compaction, compression and filters](rocksdb-settings.md)
- [The bytes of a snapshot: packed tokens and dictionaries](stored-bytes.md)
- [Where a write of `shop` spends its time](shop-account.md)
- [Range deletions that do not stop the apply](deferred-deletions.md)
- [Table files at 2 TB, and with many tables](table-files.md)
- [Row pages: often read ranges without RocksDB](row-pages.md)
- [Scans over deleted rows](deleted-rows.md)
- [I/O errors, directory syncs and permissions](disk-errors.md)
- [Dividing a node's memory](node-memory.md)
- [Reads of a table that exceeds memory](cold-reads.md)
- [Column families](column-families.md)
- [Wide rows at 2 TB: blob files, leveled, universal or tiered](tiered-compaction.md)
- [Freeing the space of dead rows](space-reclamation.md)

## SQL and operations

- [SQL parser and plan cache](sql-parser.md)
- [SQL executor, catalog and sequences](sql-executor.md)
- [Planner statistics, and long key lists](planner-statistics.md)
- [The read path: key gaps, a row cache and read-ahead](sql-read-path.md)
- [Online index builds](sql-index-build.md)
- [Parallel, sorted, resumable index builds](sorted-index-build.md)
- [Spilling queries to disk](query-spilling.md)
- [`pg_stat_statements` and `EXPLAIN ANALYZE`](statement-statistics.md)
- [A layout for each index, and the rebuild of old ones](index-layouts.md)
- [Checking the keys of `COPY` in sorted batches](copy-key-checks.md)
- [`UPDATE` and `DELETE` in bounded memory and linear time](streaming-modifications.md)
- [Matching PostgreSQL's types and functions](types-and-functions.md)
- [System catalogs](client-introspection.md)
- [Schemas, and catalog lookups by OID](schemas.md)
- [Roles and privileges](privileges.md)
- [Threads and memory of SQL connections](connection-threads.md)
- [A scheduler for statements](statement-scheduler.md)
- [Traffic for new replicas, and a drain without errors](load-balancing.md)
- [Reloading users and certificates](secrets-reload.md)
- [The dashboard's health line and stale figures](dashboard.md)
- [One streaming operator for row locks](streaming-locks.md)
- [Validating the end of a `SKIP LOCKED` result](skip-locked-phantoms.md)
- [Advisory locks](advisory-locks.md)
- [A lost explicit lock fails the commit](lock-epochs.md)
- [Time zone rules are cluster data](time-zone-rules.md)
- [Fencing a sequence that an open block has repositioned](sequence-fence.md)
- [Seeing and ending sessions](session-activity.md)
- [Stored expressions](stored-expressions.md)
- [Case mapping and regular expressions](case-mapping.md)
- [Operators' files, a stalled log reader, and readiness](operator-input.md)
- [Restoring to any moment](log-archive.md)
- [Backups and archives on object storage](object-storage.md)
- [Retention slots](retention-slots.md)
- [Row changes in the log](row-changes.md)
- [The change feed](change-feed.md)
- [Subscriptions, and a copy that resumes](subscriptions.md)
- [A cutover that does not depend on the data's size](cutover.md)

## Checks

- [The deterministic simulator](simulator.md)
- [Deliberate defects outside the product](deliberate-defects.md)
- [Fault tests for real processes](fault-tests.md)
- [Tests that failed at random](random-test-failures.md)
- [Checking every transaction on every joiner](workload-checker.md)
- [The mix `shop`, and one command for separate machines](shop-benchmark.md)
- [A `shop` whose work does not grow](stationary-shop.md)
- [Latency across a window's end, and time to capacity](time-to-capacity.md)
- [Measuring overload and a login storm](overload-benchmark.md)
- [Independent check of the promises](independent-check.md)
- [Independent check of 0.3.0](independent-check-0.3.0.md)
- [The figures of release 0.2.0](figures-0.2.0.md)
- [The main job beside 0.2.0](main-job-0.3.0.md)
- [Review of the code against the design](design-review.md)

## Replaced by an own Raft core

- [The consensus library, and how much of it is used](consensus-library.md)
- [Ratis's tail latency and CPU](ratis-latency.md)

## Bugs

Fixed in 0.3.1, unless the [known issues](../README.md#known-issues) list them.

### Backups and archives

- [`log archive` continued a truncated segment](bug-archive-continued-truncated-segment.md)
- [`log archive` erased an archive whose manifest was damaged](bug-archive-erased-without-manifest.md)
- [`log archive` reported a false gap after `recover`](bug-archive-false-gap-after-recover.md)
- [`log archive` reported a false gap while a replica replayed up to a recovery](bug-archive-false-gap-during-replay.md)
- [After `recover`, the archiver stopped at a damaged entry that it had already archived](bug-archiver-took-damage-for-divergence.md)
- [After a restart, a damaged log entry made the rest of its segment unreadable](bug-damage-hides-rest-of-segment.md)
- [One unreadable block hid the intact log entries after it](bug-unreadable-block-hid-log-entries.md)
- [A log repair wrote batches of another history](bug-repair-mixed-histories.md)
- [An archive did not continue after `recover` had discarded all of it](bug-discarded-archive-did-not-continue.md)
- [`log archive --once` reported a gap while a node was only down](bug-archive-once-false-gap.md)
- [After `recover`, no log was kept for an archive that had been ahead](bug-archive-position-ahead-after-recover.md)
- [A restart made a node purge log that an archive had not read](bug-archive-position-lost-at-restart.md)
- [The shipped archive unit could not start on the documented secrets](bug-archive-unit-lacked-password.md)
- [`log archive` exited if one endpoint stopped while it started](bug-archiver-exited-if-endpoint-stopped.md)
- [The archiver ignored a restored cluster while an old replica ran](bug-archiver-followed-old-replica.md)
- [The archiver stopped after a certificate rotation](bug-archiver-ignored-rotated-certificates.md)
- [A running archiver did not notice overwritten bytes or a lost closed segment](bug-archiver-missed-damage.md)
- [The archiver waited silently beside a restored cluster](bug-archiver-silent-after-restore.md)
- [A running archiver wrote to a deleted, truncated or replaced segment](bug-archiver-wrote-to-lost-segment.md)
- [A backup waited for a source whose disk hung](bug-backup-waits-for-hung-source.md)
- [A continued backup kept a damaged file](bug-continued-backup-kept-damaged-file.md)
- [A copied archive hid the lag of the original](bug-copied-archive-shared-id.md)
- [Cursors, portals and settings retained memory that no budget counted](bug-cursor-parameters-uncharged.md)
- [A damaged log entry stalled the archive without an alert](bug-damaged-log-stalled-archive.md)
- [A subquery kept its memory after a deferred error](bug-deferred-error-keeps-memory.md)
- [`log dump --table` omitted the commits before a rename](bug-dump-missed-renamed-table.md)
- [`log dump --table` found no `TRUNCATE` or `DROP TABLE`](bug-dump-missed-truncate-and-drop.md)
- [`log dump` misreported online schema changes and rewritten staged rows](bug-dump-misreported-changes.md)
- [`log dump` reported reloaded rows as deleted](bug-dump-reported-reloaded-rows-as-deleted.md)
- [`log dump` and `log prune` exited with 1 on a damaged archive](bug-dump-and-prune-exit-code.md)
- [`log dump` ignored a missing first segment](bug-dump-ignored-missing-first-segment.md)
- [`backup` kept the log although all shards fit](bug-backup-grouped-shards-that-fit.md)
- [A frozen source stalled the archive for a minute](bug-frozen-source-stalls-archive.md)
- [A source whose log reads hung slowed the archive to one read a minute](bug-hung-reads-slowed-archive.md)
- [`backup --base` failed if hashing a shard took 10 s](bug-incremental-backup-outlasted-snapshot.md)
- [A new archive reported a gap if a replica lagged](bug-new-archive-false-gap.md)
- [An unfinished new part hid archived commits from `restore`](bug-new-part-hid-archived-commits.md)
- [`log prune` deleted discarded commits that followed its backup](bug-prune-deleted-discarded-history.md)
- [`log release` gave a running archiver a gap](bug-release-dropped-running-archive.md)
- [Replacing the nodes dropped the unread log of a stopped archive](bug-replaced-nodes-forgot-archive.md)
- [A survivor that was killed just after `recover` waited for the lost voters](bug-restart-after-recover-waits.md)
- [A survivor that had restarted before `recover` still waited after a kill](bug-restarted-survivor-has-no-mark.md)
- [`restore` confused a full disk with damaged input](bug-restore-exit-codes.md)
- [`restore` took damage for the end of an archive](bug-restore-stopped-at-damage.md)
- [`restore --before-time` included the commit that it should omit](bug-restore-time-after-clock-step.md)
- [`restore --before-time` failed on damage in a segment that precedes the backup](bug-restore-time-needs-old-segments.md)
- [A second `setval` did not move a sequence back](bug-second-setval-ignored.md)
- [A repeated `setval` skipped its value](bug-repeated-setval-skips-value.md)
- [A `setval` just before an unused start was ignored](bug-setval-before-unused-start.md)
- [A node that missed an archiver's run purged unread log](bug-stale-archive-position-purged-log.md)
- [A restarted replica deleted unread log to copy instead of replaying](bug-rejoin-copy-deleted-unread-log.md)
- [A stale archive position made a replica replay a damaged backlog](bug-stale-archive-position-prevented-copy.md)
- [`node remove` counted on a lagging replica](bug-removal-counted-lagging-replica.md)
- [A removal deleted the middle of an archive's unread log](bug-removal-deleted-middle-of-log.md)
- [`node remove` counted on a damaged or discarded log](bug-removal-counted-unusable-log.md)
- [`node remove` of many replicas timed out beside an intact log](bug-removal-repeated-log-reads.md)
- [`node remove` accepted the intact log of another removed node](bug-removal-verified-a-removed-copy.md)
- [`node remove` reused a verification from before the damage](bug-removal-reused-outdated-read.md)
- [`backup` of many shards ran out of file descriptors](bug-backup-descriptors-per-shard.md)
- [A stopped node missed `log release`](bug-stopped-node-missed-release.md)

### Consensus, recovery and identity

- [A joiner made the only voter exit](bug-checkpoint-ends-only-voter.md)
- [A crash inside a log skip left a voter without a log](bug-crash-inside-log-skip.md)
- [A damaged log manifest blocked an only voter, or exhausted a small heap](bug-damaged-log-manifest.md)
- [A discarded log counted as the newest one](bug-discarded-log-counts-as-newest.md)
- [After any `recover`, a later joiner erased commits that the voters lacked](bug-earlier-recovery-disables-check.md)
- [0.2.0 truncated the log of a converted directory](bug-earlier-release-truncates-log.md)
- [A voter with a failing disk answered no poll](bug-failing-voter-blocks-gate.md)
- [A failover after inbound packet loss took 468 ms](bug-failover-inbound-loss.md)
- [A voter that skipped purged batches discarded the last copy of a shard](bug-log-skip-discards-last-shard.md)
- [A node that was cloned with its memory committed as the original](bug-memory-clone-commits.md)
- [An old data directory at its former path started a second history](bug-old-directory-at-former-path.md)
- [An only voter served from a directory that its commit mark proved to be old](bug-old-directory-ignores-higher-mark.md)
- [An old replica's tail overwrote the commits after `recover`](bug-old-tail-replaces-recovery.md)
- [A lagging replica ended the wait of a rolled-back only voter](bug-only-voter-ignores-higher-mark.md)
- [`node confirm-move` lost commits after promising to lose nothing](bug-confirm-move-loses-marked-commits.md)
- [`node confirm-move` on two voters lost marked commits without a report](bug-confirm-move-of-two-voters.md)
- [`node confirm-move` reported no lost commits after a reboot](bug-confirm-move-after-reboot.md)
- [Two races left a commit to the sequencer although its origin could count the majority](bug-origin-quorum-races.md)
- [The peer list kept 0.2.0 from starting on its own backup](bug-peer-list-blocks-rollback.md)
- [One dead voter and one behind the retention stop writes](bug-purged-voter-stops-writes.md)
- [`/readyz` stayed 200 while the only voter's fsync hung](bug-ready-while-fsync-hangs.md)
- [`recover` commits transactions whose clients got `40001`](bug-recover-commits-refused-transaction.md)
- [`recover` promised transactions that it did not keep](bug-recover-overstates-kept-commits.md)
- [`recover` preferred a stale replica to one that was restarting](bug-recover-skips-restarted-survivor.md)
- [`COMMIT` succeeded after `recover` had discarded the transaction](bug-commit-succeeds-after-recover.md)
- [`recover` accepted a joiner without data](bug-recover-without-data.md)
- [`recover` accepted a log that the shards could not replay](bug-recover-accepts-unreadable-log.md)
- [`recover` accepted a log that ended before the shards](bug-recover-accepts-log-behind-shards.md)
- [`recover` accepted a survivor with a damaged table file](bug-recover-accepts-damaged-tables.md)
- [A refused `recover` made `--skip-table-check` fail](bug-repair-without-a-source.md)
- [Suspected faults of `recover` and `confirm-move` that were not confirmed](recover-check-leads.md)
- [A survivor's shards waited for the log to reach their discarded position](bug-shards-ahead-after-recover.md)
- [A node refused to rejoin after `recover` from a former leader](bug-recovery-from-former-leader.md)
- [`recover` exhausted the heap of a survivor that was far behind](bug-recovery-padding-exhausts-heap.md)
- [A removal that raced with a promotion ended a voter that the majority needed](bug-rejected-removal-ends-voter.md)
- [A removal just after another voter's death left no majority](bug-removal-beside-dead-voter.md)
- [A voter whose pinned log had filled its disk never finished its repair](bug-repairing-voter-keeps-full-log.md)
- [A returning voter discarded shards that another voter's log continued](bug-returning-voter-discards-second-copy.md)
- [A recovery test's setup failed with one seed in ten](bug-former-leader-test-setup.md)
- [A voter skipped its log although its replacement was down](bug-skip-beside-dead-replica.md)
- [A voter skipped its log although its replacement had a full disk or damaged shards](bug-skip-beside-faulty-replica.md)
- [Three serving nodes had one voter while a joiner from another zone copied](bug-only-voter-waited-for-zone.md)
- [A lagging replica blocked the replacement of dead voters](bug-lagging-learner-blocks-replacement.md)
- [A voter skipped purged batches although no other could take its place](bug-skip-counted-paused-voter.md)
- [Faulty replicas kept a healthy one from becoming a voter](bug-faulty-candidates-starve-healthy.md)
- [A healthy replica was promoted only 25 s after a log skip](bug-promotion-delayed-after-skip.md)
- [A voter that repaired shards purged commits that it had acknowledged](bug-repairing-voter-purges-its-log.md)
- [A voter kept its ID after a copy took over its address](bug-replaced-machine-keeps-voting.md)
- [A replaced voter was removed late, so one more failure stopped writes](bug-replaced-voter-removed-late.md)
- [A replica erased the last copy of commits that the voters lacked](bug-replica-discards-last-copy.md)
- [A copy of a restored directory created its cluster a second time](bug-restored-copy-splits-cluster.md)
- [A node with a host name could not return after another took its IP address](bug-reused-ip-address.md)
- [With commits slower than 3 s, no failover or restart completed](bug-slow-commits-block-failover.md)
- [One volume snapshot rolled back the data and its commit mark](bug-snapshot-of-commit-mark.md)
- [A restarted node never learned of later members, and `recover` ignored them](bug-stale-view-recovers.md)
- [Two stalls during the removal of a voter](bug-stalls-during-voter-removal.md)
- [The tail halted a voter whose log was being replaced](bug-tail-halts-during-log-reset.md)
- [A start on a full disk could tear acknowledged batches](bug-torn-rewrite-on-full-disk.md)
- [Truncating the commit mark halted the node](bug-truncated-commit-mark.md)
- [The clock decided between two recoveries](bug-two-recoveries-ordered-by-clock.md)
- [The survivor of `recover` still expected the discarded positions](bug-unready-after-recover.md)
- [An unsupported date in an unfetched row failed a cursor](bug-unsupported-value-fails-cursor.md)
- [A `SKIP LOCKED` cursor omitted free rows](bug-skip-locked-cursor-omits-free-rows.md)
- [A locking cursor returned rows that its transaction had changed](bug-locking-cursor-returns-changed-row.md)
- [A resumed locking cursor evaluated its conditions differently](bug-resumed-cursor-changes-its-conditions.md)
- [A sorted portal returned NULL for a locking subquery](bug-sorted-portal-repeats-subquery.md)
- [A portal lost its advisory locks in a later savepoint](bug-portal-loses-advisory-locks.md)
- [A locking cursor with a small result gets `53200`](bug-locking-cursor-retains-input.md)
- [A portal skipped rows after a failed `MOVE`](bug-portal-survives-failed-move.md)
- [A failed cursor no longer existed after `ROLLBACK TO`](bug-failed-cursor-disappears.md)
- [A locking cursor raised the error of a later row](bug-locking-cursor-early-error.md)
- [A voter that could not store its term stayed ready](bug-unwritable-vote-file.md)
- [`verify` made the only correct node copy wrong rows](bug-verify-outvoted-correct-copy.md)
- [`verify` made the correct one of two voters copy wrong data](bug-verify-deletes-correct-voter.md)

### Joins, storage and repair

- [No leader after successive disk losses](bug-no-leader-after-disk-losses.md)
- [A leader with hung workers keeps leading](bug-hung-leader-keeps-leading.md)
- [Replicas kept a slow source of their tail](bug-replica-stays-on-slow-tail-source.md)
- [Joiners that had been paused avoided each other, and got no chunks](bug-paused-joiners-avoid-each-other.md)
- [A node that caught up filled its disk with log](bug-backlog-fills-disk.md)
- [A backlog of compressible rows ended a restarted node or a joiner](bug-compressible-backlog.md)
- [A read error made a node delete its intact log](bug-read-error-discarded-log.md)
- [A returning replica deleted the last copy of an archive's unread log](bug-returning-replica-deleted-unarchived-log.md)
- [An unreadable sector at the log's end stops every start](bug-unreadable-log-end-stops-start.md)
- [Voters deleted their intact logs on the answer of one peer](bug-log-discarded-on-one-witness.md)
- [A repair deletes a shard's table files before it has a replacement](bug-repair-deletes-files-before-replacement.md)
- [A repair on a nearly full disk discarded intact shards, or stalled](bug-repair-on-a-small-disk.md)
- [Without a sequencer, an intact shard is not reopened after `EIO`](bug-shard-not-reopened-without-sequencer.md)
- [A damaged backlog stalled a returning replica](bug-damaged-backlog-stalls-replica.md)
- [Damage that the page cache hid blocked every join](bug-damage-below-page-cache.md)
- [Joiners took the last descriptors of the voters](bug-joiners-exhaust-descriptors.md)
- [A source with little free space refused joins without a reason](bug-low-source-refuses-joins.md)
- [One commit with many range deletions ended every node](bug-many-range-deletions.md)
- [Joiners on a source's narrow link made it refuse writes](bug-narrow-link-stops-writes.md)
- [Sources with narrow links uploaded three copies](bug-narrow-link-uploads.md)
- [A copy that paused for space filled the disk with its log](bug-paused-copy-pins-log.md)
- [A shard with a wrong digest was copied from the same source again and again](bug-recopy-from-same-source.md)
- [A joiner never finished after its relays were removed](bug-removed-relays.md)
- [A voter that could not be demoted never repaired its shard, or exited](bug-repair-needs-demotion.md)
- [Errors on all nodes made intact data unreadable for good](bug-repair-without-serving-node.md)
- [A repaired node did not vote for 30 s](bug-repaired-node-not-promoted.md)
- [A connection reset during the check of a lease restarted a copy](bug-reset-during-lease-check.md)
- [A restart kept a dropped table's space](bug-restart-keeps-dropped-table.md)
- [`lastRestartReason` named an effect instead of the cause](bug-restart-reason-overwritten.md)
- [A test of file reuse depended on compaction](bug-reuse-test-needs-shared-files.md)
- [A source that sent no chunk was never replaced](bug-source-sends-no-chunks.md)
- [A joiner waited for a source that had failed as a relay](bug-suspended-relay-as-source.md)
- [One failed merge of small files stalled the apply](bug-failed-merge-stalled-apply.md)
- [After `verify`, wrong nodes served without an alert](bug-verify-alerts.md)
- [`TurnstileNodeDown` fired for a removed node](bug-alert-for-removed-node.md)
- [A lateral subquery reused volatile results](bug-volatile-lateral-join.md)
- [A start deleted an operator's `warm-up` directory](bug-warm-up-deletes-operator-files.md)

### Transactions and locks

- [A wrong clock gave an advisory lock two holders](bug-advisory-lock-compared-clocks.md)
- [A `WITH` query took advisory locks for rows that nobody read](bug-advisory-locks-of-unread-rows.md)
- [A clock that steps back stalls compaction](bug-clock-step-stalls-compaction.md)
- [A cursor escaped validation after an interrupted statement](bug-cursor-reads-not-validated.md)
- [A block got `40P01` although all clients updated in key order](bug-deadlock-despite-key-order.md)
- [A block got `40P01` beside `FOR UPDATE` in a batch, an upsert or a `WITH` query](bug-deadlock-beside-autocommit.md)
- [Queued query strings exhausted the sequencer's heap](bug-postponed-locks-exhaust-heap.md)
- [Queued `FOR UPDATE` requests exhausted the sequencer's locks and heap](bug-queued-lock-requests-exhaust-heap.md)
- [One large block made other clients lock out of order](bug-large-block-disables-optional-locks.md)
- [An error inside a savepoint kept its row locks](bug-error-in-savepoint-keeps-locks.md)
- [A deadlock inside a savepoint released the earlier locks](bug-deadlock-in-savepoint-loses-locks.md)
- [A retry from a savepoint got `40P01` without end](bug-savepoint-retry-deadlocks-without-end.md)
- [Queued `FOR UPDATE` queries filled the query memory](bug-queued-lock-requests-fill-query-memory.md)
- [A `pg_advisory_lock` call that failed with `40001` kept the lock](bug-failed-advisory-call-held-lock.md)
- [One failed request abandoned all of a session's advisory locks](bug-failed-request-abandoned-advisory-locks.md)
- [The commit of a block that added a foreign key never returned](bug-foreign-key-commit-starves.md)
- [An implicit transaction was retried without end](bug-implicit-transaction-starves.md)
- [A timeout left a row or a table locked by no session](bug-lock-outlives-transaction.md)
- [A subquery locked rows that the enclosing `WHERE` excludes](bug-locks-of-excluded-rows.md)
- [`FOR UPDATE` locked rows that nobody fetched](bug-locks-of-unfetched-rows.md)
- [Row locks outlived an acknowledged `ROLLBACK`](bug-locks-outlive-rollback.md)
- [A large `CREATE INDEX` in a block lost its table lock](bug-long-validation-yields-locks.md)
- [A cycle of an advisory lock and a row lock was not detected](bug-mixed-deadlock-undetected.md)
- [A client's own commits, learned out of order, gave a stale read](bug-own-commits-out-of-order.md)
- [A `FOR UPDATE` portal returned unlocked rows after `ROLLBACK TO`](bug-portal-loses-locks-at-rollback.md)
- [One commit with many range reads stopped the sequencer](bug-range-reads-stall-sequencer.md)
- [A block that only read got `40001` after its connection had lost a conflict](bug-reader-fails-after-loss.md)
- [A commit that waited for the apply ignored timeouts and cancel requests](bug-refresh-ignores-cancel.md)
- [`ROLLBACK TO` hung after a queued `SKIP LOCKED` had timed out](bug-rollback-to-hangs.md)
- [Millions of row locks exhausted the sequencer's heap](bug-row-locks-exhaust-heap.md)
- [`ROLLBACK TO` kept the row locks of the statements that it undid](bug-savepoint-keeps-row-locks.md)
- [`ROLLBACK TO` undid the `SET CONSTRAINTS` of a released savepoint](bug-released-savepoint-constraint-mode.md)
- [A failed `NOWAIT` made its block fail after `ROLLBACK TO`](bug-failed-lock-request-conflicts.md)
- [An online change deadlocked, and its timeout was late in an outage](bug-online-change-deadlock-undetected.md)
- [Unlocked advisory locks counted toward the limit](bug-unlocked-advisory-locks-count.md)
- [`SKIP LOCKED` repeated without end after a failover](bug-skip-locked-spins.md)
- [A transaction of 10 MB over 2,000 tables took minutes](bug-staging-many-tables.md)
- [Clients of a leader that could not commit waited without an error](bug-stalled-leader-gives-no-error.md)
- [Clients of a node whose apply had stalled waited without an error](bug-stalled-apply-gives-no-error.md)
- [A client that stalled in `COPY FROM` kept its row locks](bug-stalled-copy-keeps-locks.md)
- [A lock holder whose reads hung blocked other nodes for five minutes](bug-stalled-reads-keep-locks.md)
- [A `pg_advisory_lock` call that timed out kept the lock](bug-timed-out-advisory-lock-is-held.md)

### Protocol, limits and commands

- [A batch of single-row writes ignored a cancel request, and committed](bug-batch-ignores-cancel.md)
- [Reading the log's bounds during a reset could end a node](bug-bounds-read-during-log-reset.md)
- [A cancel request after Flush failed the next statement](bug-cancel-after-flush.md)
- [Catalog queries on a large schema exhausted the heap](bug-catalog-scan-memory.md)
- [Many connections exhausted a small heap](bug-connections-in-small-heap.md)
- [`COPY` did not name the column of a value that was too long](bug-copy-error-without-column.md)
- [`node rejoin` as root left a node that did not start](bug-rejoin-changed-file-owner.md)
- [The dashboard made false statements](bug-dashboard-statements.md)
- [`EXECUTE` converted any argument, and changed its result type silently](bug-execute-conversions.md)
- [`--never-vote` made a node vote if its options file also had it](bug-flag-inverts-configured-value.md)
- [A client without a password ended a node through its HTTP port](bug-http-responses-without-limit.md)
- [An index build was online only if Sync followed within 1 ms](bug-index-build-needs-early-sync.md)
- [A statement above 32 KiB was not retried](bug-large-statement-not-retried.md)
- [A late forwarded cancel request hit the next statement](bug-late-cancel-request.md)
- [psycopg 3 hung on a reply above 8 KiB over TLS](bug-libpq-hangs-on-large-records.md)
- [A transaction after `AND CHAIN` was not retried](bug-no-retry-after-chain.md)
- [A timeout of `node remove` exited with 1](bug-node-timeout-exit-code.md)
- [`node list` printed a stack trace for a node of 0.1.0](bug-node-list-of-old-release.md)
- [`node remove` failed if its endpoint was removed meanwhile](bug-removal-used-one-endpoint.md)
- [Cached plans exhausted the heap](bug-plan-cache-size.md)
- [A portal saw a write that followed its Bind](bug-portal-sees-later-write.md)
- [A bound query with effects saw later writes](bug-bound-query-with-effects.md)
- [A locking portal skipped a row that `ROLLBACK TO` had restored](bug-portal-skips-restored-row.md)
- [A bound query missed later changes of a sequence](bug-bound-query-misses-sequence.md)
- [Overlapping cursors kept all writes in memory](bug-overlapping-cursors-retain-writes.md)
- [SQL commands missed the protocol's portals](bug-portals-beside-sql-commands.md)
- [A prepared `timestamptz` literal took the zone of its execution](bug-prepared-literal-time-zone.md)
- [An autocommit statement of asyncpg was not retried](bug-prepared-write-not-retried.md)
- [`RESET ALL` behind PgBouncer made a drain fail statements](bug-reset-all-removes-lifetime.md)
- [Slow readers of results that were kept for a retry ended a node](bug-retained-output-outside-budget.md)
- [A retry after `DEALLOCATE ALL` got `26000`](bug-retry-after-deallocate.md)
- [A transaction with `FETCH`, `CLOSE` or `PREPARE` was not retried](bug-retry-with-cursor.md)
- [Scans over large rows exhausted the heap](bug-scans-over-large-rows.md)
- [The charge for settings survived `DISCARD ALL`](bug-settings-charge-survives-discard.md)
- [A stack overflow disabled a feature until a restart](bug-stack-overflow.md)
- [A query after asyncpg's `prepare()` read an old snapshot](bug-stale-read-after-prepare.md)
- [A starting node reset connections to its ports](bug-starting-node-resets-connections.md)
- [A suspended `FETCH` moved its cursor too little](bug-suspended-fetch.md)
- [Planning and some functions ignored cancellation](bug-uncancellable-statements.md)
- [Four kinds of read-only request exhausted the heap](bug-uncharged-values.md)
- [Unfinished handshakes on the peer port stalled commits](bug-unfinished-peer-handshakes.md)
- [A malformed line of `users` put its verifier in the log](bug-verifier-in-log.md)
- [Wrong HTTP passwords locked out first logins](bug-wrong-passwords-block-logins.md)

### SQL and schema changes

- [`ALTER TABLE` evaluated unrelated checks](bug-alter-rechecks-constraints.md)
- [`ALTER SEQUENCE` changed what `pg_tables` showed in its block](bug-alter-sequence-moves-snapshot.md)
- [A replica that was receiving one large commit failed its clients](bug-batch-in-transfer-counts-as-stall.md)
- [A canceled schema change committed half of its work](bug-canceled-schema-change-commits.md)
- [A condition on a view's computed column lost its index](bug-computed-column-loses-index.md)
- [A large `COPY` failed if its foreign key referred to a `UNIQUE` column](bug-copy-with-unique-reference.md)
- [A correlated condition scanned a volatile subquery for each outer row](bug-correlated-condition-rescans.md)
- [A lookup evaluated its key before the guard](bug-key-evaluated-before-guard.md)
- [`HAVING` did not guard an aggregate's argument](bug-having-does-not-guard.md)
- [A custom setting became unknown after its transaction](bug-custom-setting-forgotten.md)
- [Dropped expression indexes counted toward the column limit](bug-dropped-index-counts-as-column.md)
- [Three forms in PostgreSQL's dumps did not restore](bug-dump-forms-refused.md)
- [An invalid constant in `SET`, and a type change beside a `NULL` argument, succeeded](bug-unchecked-constants.md)
- [A cast in a `SET` that applied to no row failed the statement](bug-stable-cast-folded.md)
- [After `ROLLBACK TO` undid a sequence change, the block conflicted with its own `nextval`](bug-rolled-back-sequence-change-conflicts.md)
- [A deadlock at the start of a retry reached the client](bug-deadlock-at-restart-not-retried.md)
- [SQLAlchemy reflected enum labels in a scrambled order](bug-enum-label-oids.md)
- [Only 300 enum labels fitted beside one](bug-enum-labels-beside-one.md)
- [Two volatile calls got one value](bug-equal-volatile-calls-merged.md)
- [A row that the query excludes raised an error](bug-excluded-row-raises-error.md)
- [A failed sync on all nodes kept intact data unreadable](bug-failed-sync-loses-intact-shard.md)
- [psycopg's `executemany(returning=True)` got `40001`](bug-flushed-pipeline-conflicts.md)
- [A foreign key depended on the wrong one of two equal keys](bug-foreign-key-dropped-with-later-key.md)
- [A validated foreign key had an orphan](bug-foreign-key-validated-across-type-change.md)
- [An `IN` list with a column selected wrong rows](bug-in-list-with-column.md)
- [Two clients ended each other's index builds](bug-index-builds-end-each-other.md)
- [Index keys depend on the JDK's data](bug-index-keys-depend-on-jdk.md)
- [A node acknowledged commits into a deleted log segment](bug-node-wrote-to-deleted-segment.md)
- [A shard appended to a deleted MANIFEST](bug-shard-wrote-to-deleted-manifest.md)
- [A rewritten MANIFEST left a shard that did not open](bug-manifest-repair-broke-shard.md)
- [A shard's `CURRENT` named a stale MANIFEST, or was unreadable](bug-current-names-stale-manifest.md)
- [The test of a corrupt relay could end without reading a corrupt chunk](bug-relay-test-missed-corruption.md)
- [A join stalled although the sequencer was a healthy source](bug-probes-skipped-only-healthy-source.md)
- [`verify` reported a difference while an endpoint was starting](bug-verify-rejected-starting-endpoint.md)
- [`log prune` could not remove the damage that stopped the archiver](bug-prune-failed-on-obsolete-damage.md)
- [`log dump --table` omitted commits before a truncation and a rename](bug-dump-misses-truncated-renamed-table.md)
- [`log dump` counted the staged rows of 0.1.0 and 0.2.0 twice](bug-dump-counted-staged-rows-twice.md)
- [Three rare forms got the wrong error, or none](bug-rare-syntax-gets-wrong-error.md)
- [Valid conflict targets and dates got syntax errors](bug-valid-forms-get-syntax-errors.md)
- [`INSERT ... SELECT` evaluated its list in the wrong order](bug-insert-select-evaluation-order.md)
- [Concurrent writes of a hot row got `XX000`](bug-internal-error-on-provisional-snapshot.md)
- [An interrupted restore could start as an empty cluster](bug-interrupted-restore-started-empty.md)
- [`IntervalStyle` corrupted an index on an interval's text](bug-interval-style-corrupts-index.md)
- [`jsonb_agg` over a function's alias wrapped each element](bug-json-of-function-alias.md)
- [The last statement of a query string was outside its block](bug-last-statement-outside-block.md)
- [The leader's backoff ended while its cause lasted](bug-leader-backoff-expired.md)
- [A joiner's link probes saturated the sequencer's uplink](bug-link-probes-exceed-copy-rate.md)
- [A missing segment made `restore` replay a discarded history](bug-missing-segment-restored-discarded-history.md)
- [A new primary key value checked a `NOT VALID` foreign key](bug-moved-row-checks-not-valid-key.md)
- [A nested array was stored as an array of texts](bug-nested-array-stored-as-text.md)
- [Three small differences beside their fixes](bug-nested-limits-and-collated-arbiter.md)
- [`ntile` of a column with nulls gave only nulls](bug-ntile-after-null.md)
- [An online change ignored timeouts while it waited for a lock](bug-online-change-ignores-timeouts.md)
- [An online change failed after a rename, but stayed in force](bug-online-change-lost-by-rename.md)
- [One writer made an online primary key fail](bug-primary-key-build-staged-conflict.md)
- [A regular expression misread a count with a leading zero](bug-regex-count-with-leading-zero.md)
- [A rename ended another table's primary key build](bug-rename-ends-primary-key-build.md)
- [`RENAME` failed beside a pending deferred check](bug-rename-with-pending-check.md)
- [A deferred violation blocked changes to the other table](bug-alter-beside-pending-check.md)
- [Cascades and checks ran in another order than PostgreSQL's](bug-cascade-and-check-order.md)
- [A new foreign key inherited the `SET CONSTRAINTS` mode of another](bug-constraint-mode-shared-by-name.md)
- [`min` and `max` of equal `bpchar` values, and the type of `nullif(time, interval)`](bug-bpchar-extremum-and-nullif-type.md)
- [A renamed foreign key lost its `SET CONSTRAINTS` mode](bug-renamed-constraint-loses-mode.md)
- [A repeated subquery did not match itself](bug-repeated-subquery-refused.md)
- [`nextval` repeated a value after a concurrent `ALTER SEQUENCE`](bug-replaced-counter-repeats-values.md)
- [`ALTER SEQUENCE` stopped inserts on every node](bug-reservation-deadlock.md)
- [A large commit over a slow link got neither a result nor an error](bug-resent-commit-never-times-out.md)
- [A staged transaction waited twice for a sequencer](bug-staged-write-waits-twice.md)
- [Reverse scans stepped through a dropped relation](bug-index-commit-stalls.md)
- [A large transaction's `COMMIT` never ended](bug-heartbeat-starves-staged-commit.md)
- [Repeated loads kept a commit with slow reads from ending](bug-loads-starve-slow-commit.md)
- [A load on a slow disk never ended, and kept its table lock](bug-heartbeats-starve-slow-load.md)
- [A checkpoint lacked the last writes](bug-atomic-flush-returns-early.md)
- [The scrub restarted the repair that a failed read had begun](bug-scrub-restarts-repair.md)
- [Warming the cache closed a damaged shard](bug-cache-warming-closes-shard.md)
- [Voters with slow syncs never elected a leader](bug-slow-sync-prevents-election.md)
- [Purged voters copied their shards forever beside a restarted leader](bug-successor-ahead-of-leader.md)
- [Two development builds in one cluster lost a write](bug-mixed-builds-lose-write.md)
- [The floor of `SerializabilityTest` failed after a change to staging](serializability-test-floor.md)
- [After an outage, other nodes deleted a live origin's stages](bug-stages-taken-over-after-outage.md)
- [A commit that a sequencer kept refusing as stale got `57P03`](bug-refused-commit-gets-57p03.md)
- [A write behind a failed `BEGIN` committed by itself](bug-failed-begin-autocommits.md)
- [A fatal error replaced the reply to a commit](bug-fatal-error-hid-commit.md)
- [Retries of large transactions aborted each other](bug-retry-loses-table-locks.md)
- [A load ignores protected ranges after eight waits](bug-load-ignores-ninth-protected-range.md)
- [An update of a parent row can wait for a commit with many foreign key checks](bug-parent-update-awaits-commit.md)
- [A staged update of a parent row aborted a load of its children](bug-staged-parent-update-aborts-load.md)
- [A staged schema change made large statements retry without end](bug-staged-schema-change-livelock.md)
- [A staged write ignored row locks](bug-staged-write-ignores-row-locks.md)
- [The background scan of advisory leases always failed](bug-lease-scan-always-failed.md)
- [A rolling restart stopped the cluster after a voter had copied its data](bug-ready-before-promotion.md)
- [A voter with an empty disk was ready before its promotion](bug-wiped-voter-ready-before-promotion.md)
- [Three ready nodes did not tolerate the loss of one](bug-ready-with-one-voter.md)
- [Lock waiters failed at the fourth failover](bug-lock-waiters-fail-after-failovers.md)
- [A retry with an advisory lock waited for its own read protection](bug-retry-waits-for-own-protection.md)
- [Advisory releases delayed errors in an outage, and were late in a query string](bug-late-advisory-release.md)
- [A new advisory lock hid the revocation of one that guarded a write](bug-new-lease-hides-revocation.md)
- [A locking query delayed the release of advisory locks](bug-locking-query-keeps-advisory-locks.md)
- [A locking query returns a row that its own statement updated](bug-locking-query-returns-own-update.md)
- [Clients waited without an error while a batch's transfer kept restarting](bug-restarted-transfer-never-times-out.md)
- [An autocommit `INSERT` got `40001` beside `ALTER SEQUENCE`](bug-retired-counter-not-retried.md)
- [Returning replicas with different old files make the sources upload more than one copy](bug-returning-replicas-upload-more.md)
- [`ROLLBACK TO` ran under the failed subtransaction's timeout](bug-rollback-to-times-out.md)
- [pgjdbc's `ResultSet.updateRow` got `42601`](bug-row-description-without-table.md)
- [An `IN` list of rows compared in a common type](bug-row-list-common-type.md)
- [Valid schema statements were refused](bug-schema-statements-refused.md)
- [A column could own only one sequence](bug-second-owned-sequence.md)
- [One node reserved all of a bounded sequence](bug-sequence-exhausted-by-blocks.md)
- [`ALTER SEQUENCE` missed its own transaction's values](bug-sequence-read-at-snapshot.md)
- [`setval` from `nextval` moved a sequence back](bug-setval-below-other-nodes.md)
- [`setval` from `nextval` in a block repeated values](bug-setval-in-block-repeats-values.md)
- [A lone block conflicted with its own `nextval`](bug-setval-conflicts-with-own-reservation.md)
- [Six small differences in expressions and time zones](bug-small-expression-differences.md)
- [A session missed its own online schema change](bug-stale-read-misses-online-change.md)
- [A stored `[[:^alpha:]]` failed every write](bug-stored-negated-class.md)
- [A subquery locked rows beside a false condition](bug-subquery-locks-beside-false-condition.md)
- [The survivors of `recover` discarded every copy of the kept data](bug-survivors-discard-kept-data.md)
- [A type change altered or skipped a check](bug-type-change-alters-checks.md)
- [A type change left a validated check that a row violates](bug-type-change-skips-check.md)
- [A foreign key that failed to be added had already cascaded](bug-unfinished-foreign-key-cascades.md)
- [An unfinished primary key could be neither seen nor dropped](bug-unfinished-primary-key-invisible.md)
- [Unlisted functions of PostgreSQL got `42883`](bug-unlisted-function-code.md)
- [A change to an unrelated object failed a block](bug-unrelated-schema-change-conflicts.md)
- [An upgrade changed the values of indexed expressions](bug-upgrade-changes-indexed-values.md)
- [A stored nested array was refused after the upgrade](bug-stored-nested-array-refused.md)
- [The upgrade's casts made equal arrays differ](bug-upgrade-casts-break-matching.md)
- [A large load failed under a unique `lower(email)` from 0.2.0](bug-upgraded-index-fails-large-load.md)
- [A unique `lower(email)` from 0.2.0 admitted `É` and `é`](bug-upsert-after-upgrade.md)
- [Valid upserts got `42P10` after a dump, or with a `timestamptz` literal](bug-upsert-after-dump.md)
- [An upsert used an unfinished index](bug-upsert-on-unfinished-index.md)
- [A column change missed a concurrent view](bug-view-created-during-column-change.md)
- [Volatile calls ran more or less often than in PostgreSQL](bug-volatile-call-counts.md)
- [An aggregate called a volatile group key again](bug-volatile-group-key-in-aggregate.md)
- [An aggregate's `ORDER BY` did not decide its query level](bug-aggregate-level-ignores-order.md)
- [A move between families failed writes at a damaged block](bug-move-fails-writes-on-damage.md)
