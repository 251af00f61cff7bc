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

- [`log archive` continued a truncated segment](bugs/archive-continued-truncated-segment.md)
- [`log archive` erased an archive whose manifest was damaged](bugs/archive-erased-without-manifest.md)
- [`log archive` reported a false gap after `recover`](bugs/archive-false-gap-after-recover.md)
- [`log archive` reported a false gap while a replica replayed up to a recovery](bugs/archive-false-gap-during-replay.md)
- [After `recover`, the archiver stopped at a damaged entry that it had already archived](bugs/archiver-took-damage-for-divergence.md)
- [After a restart, a damaged log entry made the rest of its segment unreadable](bugs/damage-hides-rest-of-segment.md)
- [One unreadable block hid the intact log entries after it](bugs/unreadable-block-hid-log-entries.md)
- [A log repair wrote batches of another history](bugs/repair-mixed-histories.md)
- [An archive did not continue after `recover` had discarded all of it](bugs/discarded-archive-did-not-continue.md)
- [`log archive --once` reported a gap while a node was only down](bugs/archive-once-false-gap.md)
- [After `recover`, no log was kept for an archive that had been ahead](bugs/archive-position-ahead-after-recover.md)
- [A restart made a node purge log that an archive had not read](bugs/archive-position-lost-at-restart.md)
- [The shipped archive unit could not start on the documented secrets](bugs/archive-unit-lacked-password.md)
- [`log archive` exited if one endpoint stopped while it started](bugs/archiver-exited-if-endpoint-stopped.md)
- [The archiver ignored a restored cluster while an old replica ran](bugs/archiver-followed-old-replica.md)
- [The archiver stopped after a certificate rotation](bugs/archiver-ignored-rotated-certificates.md)
- [A running archiver did not notice overwritten bytes or a lost closed segment](bugs/archiver-missed-damage.md)
- [The archiver waited silently beside a restored cluster](bugs/archiver-silent-after-restore.md)
- [A running archiver wrote to a deleted, truncated or replaced segment](bugs/archiver-wrote-to-lost-segment.md)
- [A backup waited for a source whose disk hung](bugs/backup-waits-for-hung-source.md)
- [A continued backup kept a damaged file](bugs/continued-backup-kept-damaged-file.md)
- [A copied archive hid the lag of the original](bugs/copied-archive-shared-id.md)
- [Cursors, portals and settings retained memory that no budget counted](bugs/cursor-parameters-uncharged.md)
- [A damaged log entry stalled the archive without an alert](bugs/damaged-log-stalled-archive.md)
- [A subquery kept its memory after a deferred error](bugs/deferred-error-keeps-memory.md)
- [`log dump --table` omitted the commits before a rename](bugs/dump-missed-renamed-table.md)
- [`log dump --table` found no `TRUNCATE` or `DROP TABLE`](bugs/dump-missed-truncate-and-drop.md)
- [`log dump` misreported online schema changes and rewritten staged rows](bugs/dump-misreported-changes.md)
- [`log dump` reported reloaded rows as deleted](bugs/dump-reported-reloaded-rows-as-deleted.md)
- [`log dump` and `log prune` exited with 1 on a damaged archive](bugs/dump-and-prune-exit-code.md)
- [`log dump` ignored a missing first segment](bugs/dump-ignored-missing-first-segment.md)
- [`backup` kept the log although all shards fit](bugs/backup-grouped-shards-that-fit.md)
- [A frozen source stalled the archive for a minute](bugs/frozen-source-stalls-archive.md)
- [A source whose log reads hung slowed the archive to one read a minute](bugs/hung-reads-slowed-archive.md)
- [`backup --base` failed if hashing a shard took 10 s](bugs/incremental-backup-outlasted-snapshot.md)
- [A new archive reported a gap if a replica lagged](bugs/new-archive-false-gap.md)
- [An unfinished new part hid archived commits from `restore`](bugs/new-part-hid-archived-commits.md)
- [`log prune` deleted discarded commits that followed its backup](bugs/prune-deleted-discarded-history.md)
- [`log release` gave a running archiver a gap](bugs/release-dropped-running-archive.md)
- [Replacing the nodes dropped the unread log of a stopped archive](bugs/replaced-nodes-forgot-archive.md)
- [A survivor that was killed just after `recover` waited for the lost voters](bugs/restart-after-recover-waits.md)
- [A survivor that had restarted before `recover` still waited after a kill](bugs/restarted-survivor-has-no-mark.md)
- [`restore` confused a full disk with damaged input](bugs/restore-exit-codes.md)
- [`restore` took damage for the end of an archive](bugs/restore-stopped-at-damage.md)
- [`restore --before-time` included the commit that it should omit](bugs/restore-time-after-clock-step.md)
- [`restore --before-time` failed on damage in a segment that precedes the backup](bugs/restore-time-needs-old-segments.md)
- [A second `setval` did not move a sequence back](bugs/second-setval-ignored.md)
- [A repeated `setval` skipped its value](bugs/repeated-setval-skips-value.md)
- [A `setval` just before an unused start was ignored](bugs/setval-before-unused-start.md)
- [A node that missed an archiver's run purged unread log](bugs/stale-archive-position-purged-log.md)
- [A restarted replica deleted unread log to copy instead of replaying](bugs/rejoin-copy-deleted-unread-log.md)
- [A stale archive position made a replica replay a damaged backlog](bugs/stale-archive-position-prevented-copy.md)
- [`node remove` counted on a lagging replica](bugs/removal-counted-lagging-replica.md)
- [A removal deleted the middle of an archive's unread log](bugs/removal-deleted-middle-of-log.md)
- [`node remove` counted on a damaged or discarded log](bugs/removal-counted-unusable-log.md)
- [`node remove` of many replicas timed out beside an intact log](bugs/removal-repeated-log-reads.md)
- [`node remove` accepted the intact log of another removed node](bugs/removal-verified-a-removed-copy.md)
- [`node remove` reused a verification from before the damage](bugs/removal-reused-outdated-read.md)
- [`backup` of many shards ran out of file descriptors](bugs/backup-descriptors-per-shard.md)
- [A stopped node missed `log release`](bugs/stopped-node-missed-release.md)

### Consensus, recovery and identity

- [A joiner made the only voter exit](bugs/checkpoint-ends-only-voter.md)
- [A crash inside a log skip left a voter without a log](bugs/crash-inside-log-skip.md)
- [A damaged log manifest blocked an only voter, or exhausted a small heap](bugs/damaged-log-manifest.md)
- [A discarded log counted as the newest one](bugs/discarded-log-counts-as-newest.md)
- [After any `recover`, a later joiner erased commits that the voters lacked](bugs/earlier-recovery-disables-check.md)
- [0.2.0 truncated the log of a converted directory](bugs/earlier-release-truncates-log.md)
- [A voter with a failing disk answered no poll](bugs/failing-voter-blocks-gate.md)
- [A failover after inbound packet loss took 468 ms](bugs/failover-inbound-loss.md)
- [A voter that skipped purged batches discarded the last copy of a shard](bugs/log-skip-discards-last-shard.md)
- [A node that was cloned with its memory committed as the original](bugs/memory-clone-commits.md)
- [An old data directory at its former path started a second history](bugs/old-directory-at-former-path.md)
- [An only voter served from a directory that its commit mark proved to be old](bugs/old-directory-ignores-higher-mark.md)
- [An old replica's tail overwrote the commits after `recover`](bugs/old-tail-replaces-recovery.md)
- [A lagging replica ended the wait of a rolled-back only voter](bugs/only-voter-ignores-higher-mark.md)
- [`node confirm-move` lost commits after promising to lose nothing](bugs/confirm-move-loses-marked-commits.md)
- [`node confirm-move` on two voters lost marked commits without a report](bugs/confirm-move-of-two-voters.md)
- [`node confirm-move` reported no lost commits after a reboot](bugs/confirm-move-after-reboot.md)
- [Two races left a commit to the sequencer although its origin could count the majority](bugs/origin-quorum-races.md)
- [The peer list kept 0.2.0 from starting on its own backup](bugs/peer-list-blocks-rollback.md)
- [One dead voter and one behind the retention stop writes](bugs/purged-voter-stops-writes.md)
- [`/readyz` stayed 200 while the only voter's fsync hung](bugs/ready-while-fsync-hangs.md)
- [`recover` commits transactions whose clients got `40001`](bugs/recover-commits-refused-transaction.md)
- [`recover` promised transactions that it did not keep](bugs/recover-overstates-kept-commits.md)
- [`recover` preferred a stale replica to one that was restarting](bugs/recover-skips-restarted-survivor.md)
- [`COMMIT` succeeded after `recover` had discarded the transaction](bugs/commit-succeeds-after-recover.md)
- [`recover` accepted a joiner without data](bugs/recover-without-data.md)
- [`recover` accepted a log that the shards could not replay](bugs/recover-accepts-unreadable-log.md)
- [`recover` accepted a log that ended before the shards](bugs/recover-accepts-log-behind-shards.md)
- [`recover` accepted a survivor with a damaged table file](bugs/recover-accepts-damaged-tables.md)
- [A refused `recover` made `--skip-table-check` fail](bugs/repair-without-a-source.md)
- [Suspected faults of `recover` and `confirm-move` that were not confirmed](recover-check-leads.md)
- [A survivor's shards waited for the log to reach their discarded position](bugs/shards-ahead-after-recover.md)
- [A node refused to rejoin after `recover` from a former leader](bugs/recovery-from-former-leader.md)
- [`recover` exhausted the heap of a survivor that was far behind](bugs/recovery-padding-exhausts-heap.md)
- [A removal that raced with a promotion ended a voter that the majority needed](bugs/rejected-removal-ends-voter.md)
- [A removal just after another voter's death left no majority](bugs/removal-beside-dead-voter.md)
- [A voter whose pinned log had filled its disk never finished its repair](bugs/repairing-voter-keeps-full-log.md)
- [A returning voter discarded shards that another voter's log continued](bugs/returning-voter-discards-second-copy.md)
- [A recovery test's setup failed with one seed in ten](bugs/former-leader-test-setup.md)
- [A voter skipped its log although its replacement was down](bugs/skip-beside-dead-replica.md)
- [A voter skipped its log although its replacement had a full disk or damaged shards](bugs/skip-beside-faulty-replica.md)
- [Three serving nodes had one voter while a joiner from another zone copied](bugs/only-voter-waited-for-zone.md)
- [A lagging replica blocked the replacement of dead voters](bugs/lagging-learner-blocks-replacement.md)
- [A voter skipped purged batches although no other could take its place](bugs/skip-counted-paused-voter.md)
- [Faulty replicas kept a healthy one from becoming a voter](bugs/faulty-candidates-starve-healthy.md)
- [A healthy replica was promoted only 25 s after a log skip](bugs/promotion-delayed-after-skip.md)
- [A voter that repaired shards purged commits that it had acknowledged](bugs/repairing-voter-purges-its-log.md)
- [A voter kept its ID after a copy took over its address](bugs/replaced-machine-keeps-voting.md)
- [A replaced voter was removed late, so one more failure stopped writes](bugs/replaced-voter-removed-late.md)
- [A replica erased the last copy of commits that the voters lacked](bugs/replica-discards-last-copy.md)
- [A copy of a restored directory created its cluster a second time](bugs/restored-copy-splits-cluster.md)
- [A node with a host name could not return after another took its IP address](bugs/reused-ip-address.md)
- [With commits slower than 3 s, no failover or restart completed](bugs/slow-commits-block-failover.md)
- [One volume snapshot rolled back the data and its commit mark](bugs/snapshot-of-commit-mark.md)
- [A restarted node never learned of later members, and `recover` ignored them](bugs/stale-view-recovers.md)
- [Two stalls during the removal of a voter](bugs/stalls-during-voter-removal.md)
- [The tail halted a voter whose log was being replaced](bugs/tail-halts-during-log-reset.md)
- [A start on a full disk could tear acknowledged batches](bugs/torn-rewrite-on-full-disk.md)
- [Truncating the commit mark halted the node](bugs/truncated-commit-mark.md)
- [The clock decided between two recoveries](bugs/two-recoveries-ordered-by-clock.md)
- [The survivor of `recover` still expected the discarded positions](bugs/unready-after-recover.md)
- [An unsupported date in an unfetched row failed a cursor](bugs/unsupported-value-fails-cursor.md)
- [A `SKIP LOCKED` cursor omitted free rows](bugs/skip-locked-cursor-omits-free-rows.md)
- [A locking cursor returned rows that its transaction had changed](bugs/locking-cursor-returns-changed-row.md)
- [A resumed locking cursor evaluated its conditions differently](bugs/resumed-cursor-changes-its-conditions.md)
- [A sorted portal returned NULL for a locking subquery](bugs/sorted-portal-repeats-subquery.md)
- [A portal lost its advisory locks in a later savepoint](bugs/portal-loses-advisory-locks.md)
- [A locking cursor with a small result gets `53200`](bugs/locking-cursor-retains-input.md)
- [A portal skipped rows after a failed `MOVE`](bugs/portal-survives-failed-move.md)
- [A failed cursor no longer existed after `ROLLBACK TO`](bugs/failed-cursor-disappears.md)
- [A locking cursor raised the error of a later row](bugs/locking-cursor-early-error.md)
- [A voter that could not store its term stayed ready](bugs/unwritable-vote-file.md)
- [`verify` made the only correct node copy wrong rows](bugs/verify-outvoted-correct-copy.md)
- [`verify` made the correct one of two voters copy wrong data](bugs/verify-deletes-correct-voter.md)

### Joins, storage and repair

- [No leader after successive disk losses](bugs/no-leader-after-disk-losses.md)
- [A leader with hung workers keeps leading](bugs/hung-leader-keeps-leading.md)
- [Replicas kept a slow source of their tail](bugs/replica-stays-on-slow-tail-source.md)
- [Joiners that had been paused avoided each other, and got no chunks](bugs/paused-joiners-avoid-each-other.md)
- [A node that caught up filled its disk with log](bugs/backlog-fills-disk.md)
- [A backlog of compressible rows ended a restarted node or a joiner](bugs/compressible-backlog.md)
- [A read error made a node delete its intact log](bugs/read-error-discarded-log.md)
- [A returning replica deleted the last copy of an archive's unread log](bugs/returning-replica-deleted-unarchived-log.md)
- [An unreadable sector at the log's end stops every start](bugs/unreadable-log-end-stops-start.md)
- [Voters deleted their intact logs on the answer of one peer](bugs/log-discarded-on-one-witness.md)
- [A repair deletes a shard's table files before it has a replacement](bugs/repair-deletes-files-before-replacement.md)
- [A repair on a nearly full disk discarded intact shards, or stalled](bugs/repair-on-a-small-disk.md)
- [Without a sequencer, an intact shard is not reopened after `EIO`](bugs/shard-not-reopened-without-sequencer.md)
- [A damaged backlog stalled a returning replica](bugs/damaged-backlog-stalls-replica.md)
- [Damage that the page cache hid blocked every join](bugs/damage-below-page-cache.md)
- [Joiners took the last descriptors of the voters](bugs/joiners-exhaust-descriptors.md)
- [A source with little free space refused joins without a reason](bugs/low-source-refuses-joins.md)
- [One commit with many range deletions ended every node](bugs/many-range-deletions.md)
- [Joiners on a source's narrow link made it refuse writes](bugs/narrow-link-stops-writes.md)
- [Sources with narrow links uploaded three copies](bugs/narrow-link-uploads.md)
- [A copy that paused for space filled the disk with its log](bugs/paused-copy-pins-log.md)
- [A shard with a wrong digest was copied from the same source again and again](bugs/recopy-from-same-source.md)
- [A joiner never finished after its relays were removed](bugs/removed-relays.md)
- [A voter that could not be demoted never repaired its shard, or exited](bugs/repair-needs-demotion.md)
- [Errors on all nodes made intact data unreadable for good](bugs/repair-without-serving-node.md)
- [A repaired node did not vote for 30 s](bugs/repaired-node-not-promoted.md)
- [A connection reset during the check of a lease restarted a copy](bugs/reset-during-lease-check.md)
- [A restart kept a dropped table's space](bugs/restart-keeps-dropped-table.md)
- [`lastRestartReason` named an effect instead of the cause](bugs/restart-reason-overwritten.md)
- [A test of file reuse depended on compaction](bugs/reuse-test-needs-shared-files.md)
- [A source that sent no chunk was never replaced](bugs/source-sends-no-chunks.md)
- [A joiner waited for a source that had failed as a relay](bugs/suspended-relay-as-source.md)
- [One failed merge of small files stalled the apply](bugs/failed-merge-stalled-apply.md)
- [After `verify`, wrong nodes served without an alert](bugs/verify-alerts.md)
- [`TurnstileNodeDown` fired for a removed node](bugs/alert-for-removed-node.md)
- [A lateral subquery reused volatile results](bugs/volatile-lateral-join.md)
- [A start deleted an operator's `warm-up` directory](bugs/warm-up-deletes-operator-files.md)

### Transactions and locks

- [A wrong clock gave an advisory lock two holders](bugs/advisory-lock-compared-clocks.md)
- [A `WITH` query took advisory locks for rows that nobody read](bugs/advisory-locks-of-unread-rows.md)
- [A clock that steps back stalls compaction](bugs/clock-step-stalls-compaction.md)
- [A cursor escaped validation after an interrupted statement](bugs/cursor-reads-not-validated.md)
- [A block got `40P01` although all clients updated in key order](bugs/deadlock-despite-key-order.md)
- [A block got `40P01` beside `FOR UPDATE` in a batch, an upsert or a `WITH` query](bugs/deadlock-beside-autocommit.md)
- [Queued query strings exhausted the sequencer's heap](bugs/postponed-locks-exhaust-heap.md)
- [Queued `FOR UPDATE` requests exhausted the sequencer's locks and heap](bugs/queued-lock-requests-exhaust-heap.md)
- [One large block made other clients lock out of order](bugs/large-block-disables-optional-locks.md)
- [An error inside a savepoint kept its row locks](bugs/error-in-savepoint-keeps-locks.md)
- [A deadlock inside a savepoint released the earlier locks](bugs/deadlock-in-savepoint-loses-locks.md)
- [A retry from a savepoint got `40P01` without end](bugs/savepoint-retry-deadlocks-without-end.md)
- [Queued `FOR UPDATE` queries filled the query memory](bugs/queued-lock-requests-fill-query-memory.md)
- [A `pg_advisory_lock` call that failed with `40001` kept the lock](bugs/failed-advisory-call-held-lock.md)
- [One failed request abandoned all of a session's advisory locks](bugs/failed-request-abandoned-advisory-locks.md)
- [The commit of a block that added a foreign key never returned](bugs/foreign-key-commit-starves.md)
- [An implicit transaction was retried without end](bugs/implicit-transaction-starves.md)
- [A timeout left a row or a table locked by no session](bugs/lock-outlives-transaction.md)
- [A subquery locked rows that the enclosing `WHERE` excludes](bugs/locks-of-excluded-rows.md)
- [`FOR UPDATE` locked rows that nobody fetched](bugs/locks-of-unfetched-rows.md)
- [Row locks outlived an acknowledged `ROLLBACK`](bugs/locks-outlive-rollback.md)
- [A large `CREATE INDEX` in a block lost its table lock](bugs/long-validation-yields-locks.md)
- [A cycle of an advisory lock and a row lock was not detected](bugs/mixed-deadlock-undetected.md)
- [A client's own commits, learned out of order, gave a stale read](bugs/own-commits-out-of-order.md)
- [A `FOR UPDATE` portal returned unlocked rows after `ROLLBACK TO`](bugs/portal-loses-locks-at-rollback.md)
- [One commit with many range reads stopped the sequencer](bugs/range-reads-stall-sequencer.md)
- [A block that only read got `40001` after its connection had lost a conflict](bugs/reader-fails-after-loss.md)
- [A commit that waited for the apply ignored timeouts and cancel requests](bugs/refresh-ignores-cancel.md)
- [`ROLLBACK TO` hung after a queued `SKIP LOCKED` had timed out](bugs/rollback-to-hangs.md)
- [Millions of row locks exhausted the sequencer's heap](bugs/row-locks-exhaust-heap.md)
- [`ROLLBACK TO` kept the row locks of the statements that it undid](bugs/savepoint-keeps-row-locks.md)
- [`ROLLBACK TO` undid the `SET CONSTRAINTS` of a released savepoint](bugs/released-savepoint-constraint-mode.md)
- [A failed `NOWAIT` made its block fail after `ROLLBACK TO`](bugs/failed-lock-request-conflicts.md)
- [An online change deadlocked, and its timeout was late in an outage](bugs/online-change-deadlock-undetected.md)
- [Unlocked advisory locks counted toward the limit](bugs/unlocked-advisory-locks-count.md)
- [`SKIP LOCKED` repeated without end after a failover](bugs/skip-locked-spins.md)
- [A transaction of 10 MB over 2,000 tables took minutes](bugs/staging-many-tables.md)
- [Clients of a leader that could not commit waited without an error](bugs/stalled-leader-gives-no-error.md)
- [Clients of a node whose apply had stalled waited without an error](bugs/stalled-apply-gives-no-error.md)
- [A client that stalled in `COPY FROM` kept its row locks](bugs/stalled-copy-keeps-locks.md)
- [A lock holder whose reads hung blocked other nodes for five minutes](bugs/stalled-reads-keep-locks.md)
- [A `pg_advisory_lock` call that timed out kept the lock](bugs/timed-out-advisory-lock-is-held.md)

### Protocol, limits and commands

- [A batch of single-row writes ignored a cancel request, and committed](bugs/batch-ignores-cancel.md)
- [Reading the log's bounds during a reset could end a node](bugs/bounds-read-during-log-reset.md)
- [A cancel request after Flush failed the next statement](bugs/cancel-after-flush.md)
- [Catalog queries on a large schema exhausted the heap](bugs/catalog-scan-memory.md)
- [Many connections exhausted a small heap](bugs/connections-in-small-heap.md)
- [`COPY` did not name the column of a value that was too long](bugs/copy-error-without-column.md)
- [`node rejoin` as root left a node that did not start](bugs/rejoin-changed-file-owner.md)
- [The dashboard made false statements](bugs/dashboard-statements.md)
- [`EXECUTE` converted any argument, and changed its result type silently](bugs/execute-conversions.md)
- [`--never-vote` made a node vote if its options file also had it](bugs/flag-inverts-configured-value.md)
- [A client without a password ended a node through its HTTP port](bugs/http-responses-without-limit.md)
- [An index build was online only if Sync followed within 1 ms](bugs/index-build-needs-early-sync.md)
- [A statement above 32 KiB was not retried](bugs/large-statement-not-retried.md)
- [A late forwarded cancel request hit the next statement](bugs/late-cancel-request.md)
- [psycopg 3 hung on a reply above 8 KiB over TLS](bugs/libpq-hangs-on-large-records.md)
- [A transaction after `AND CHAIN` was not retried](bugs/no-retry-after-chain.md)
- [A timeout of `node remove` exited with 1](bugs/node-timeout-exit-code.md)
- [`node list` printed a stack trace for a node of 0.1.0](bugs/node-list-of-old-release.md)
- [`node remove` failed if its endpoint was removed meanwhile](bugs/removal-used-one-endpoint.md)
- [Cached plans exhausted the heap](bugs/plan-cache-size.md)
- [A portal saw a write that followed its Bind](bugs/portal-sees-later-write.md)
- [A bound query with effects saw later writes](bugs/bound-query-with-effects.md)
- [A locking portal skipped a row that `ROLLBACK TO` had restored](bugs/portal-skips-restored-row.md)
- [A bound query missed later changes of a sequence](bugs/bound-query-misses-sequence.md)
- [Overlapping cursors kept all writes in memory](bugs/overlapping-cursors-retain-writes.md)
- [SQL commands missed the protocol's portals](bugs/portals-beside-sql-commands.md)
- [A prepared `timestamptz` literal took the zone of its execution](bugs/prepared-literal-time-zone.md)
- [An autocommit statement of asyncpg was not retried](bugs/prepared-write-not-retried.md)
- [`RESET ALL` behind PgBouncer made a drain fail statements](bugs/reset-all-removes-lifetime.md)
- [Slow readers of results that were kept for a retry ended a node](bugs/retained-output-outside-budget.md)
- [A retry after `DEALLOCATE ALL` got `26000`](bugs/retry-after-deallocate.md)
- [A transaction with `FETCH`, `CLOSE` or `PREPARE` was not retried](bugs/retry-with-cursor.md)
- [Scans over large rows exhausted the heap](bugs/scans-over-large-rows.md)
- [The charge for settings survived `DISCARD ALL`](bugs/settings-charge-survives-discard.md)
- [A stack overflow disabled a feature until a restart](bugs/stack-overflow.md)
- [A query after asyncpg's `prepare()` read an old snapshot](bugs/stale-read-after-prepare.md)
- [A starting node reset connections to its ports](bugs/starting-node-resets-connections.md)
- [A suspended `FETCH` moved its cursor too little](bugs/suspended-fetch.md)
- [Planning and some functions ignored cancellation](bugs/uncancellable-statements.md)
- [Four kinds of read-only request exhausted the heap](bugs/uncharged-values.md)
- [Unfinished handshakes on the peer port stalled commits](bugs/unfinished-peer-handshakes.md)
- [A malformed line of `users` put its verifier in the log](bugs/verifier-in-log.md)
- [Wrong HTTP passwords locked out first logins](bugs/wrong-passwords-block-logins.md)

### SQL and schema changes

- [`ALTER TABLE` evaluated unrelated checks](bugs/alter-rechecks-constraints.md)
- [`ALTER SEQUENCE` changed what `pg_tables` showed in its block](bugs/alter-sequence-moves-snapshot.md)
- [A replica that was receiving one large commit failed its clients](bugs/batch-in-transfer-counts-as-stall.md)
- [A canceled schema change committed half of its work](bugs/canceled-schema-change-commits.md)
- [A condition on a view's computed column lost its index](bugs/computed-column-loses-index.md)
- [A large `COPY` failed if its foreign key referred to a `UNIQUE` column](bugs/copy-with-unique-reference.md)
- [A correlated condition scanned a volatile subquery for each outer row](bugs/correlated-condition-rescans.md)
- [A lookup evaluated its key before the guard](bugs/key-evaluated-before-guard.md)
- [`HAVING` did not guard an aggregate's argument](bugs/having-does-not-guard.md)
- [A custom setting became unknown after its transaction](bugs/custom-setting-forgotten.md)
- [Dropped expression indexes counted toward the column limit](bugs/dropped-index-counts-as-column.md)
- [Three forms in PostgreSQL's dumps did not restore](bugs/dump-forms-refused.md)
- [An invalid constant in `SET`, and a type change beside a `NULL` argument, succeeded](bugs/unchecked-constants.md)
- [A cast in a `SET` that applied to no row failed the statement](bugs/stable-cast-folded.md)
- [After `ROLLBACK TO` undid a sequence change, the block conflicted with its own `nextval`](bugs/rolled-back-sequence-change-conflicts.md)
- [A deadlock at the start of a retry reached the client](bugs/deadlock-at-restart-not-retried.md)
- [SQLAlchemy reflected enum labels in a scrambled order](bugs/enum-label-oids.md)
- [Only 300 enum labels fitted beside one](bugs/enum-labels-beside-one.md)
- [Two volatile calls got one value](bugs/equal-volatile-calls-merged.md)
- [A row that the query excludes raised an error](bugs/excluded-row-raises-error.md)
- [A failed sync on all nodes kept intact data unreadable](bugs/failed-sync-loses-intact-shard.md)
- [psycopg's `executemany(returning=True)` got `40001`](bugs/flushed-pipeline-conflicts.md)
- [A foreign key depended on the wrong one of two equal keys](bugs/foreign-key-dropped-with-later-key.md)
- [A validated foreign key had an orphan](bugs/foreign-key-validated-across-type-change.md)
- [An `IN` list with a column selected wrong rows](bugs/in-list-with-column.md)
- [Two clients ended each other's index builds](bugs/index-builds-end-each-other.md)
- [Index keys depend on the JDK's data](bugs/index-keys-depend-on-jdk.md)
- [A node acknowledged commits into a deleted log segment](bugs/node-wrote-to-deleted-segment.md)
- [A shard appended to a deleted MANIFEST](bugs/shard-wrote-to-deleted-manifest.md)
- [A rewritten MANIFEST left a shard that did not open](bugs/manifest-repair-broke-shard.md)
- [A shard's `CURRENT` named a stale MANIFEST, or was unreadable](bugs/current-names-stale-manifest.md)
- [The test of a corrupt relay could end without reading a corrupt chunk](bugs/relay-test-missed-corruption.md)
- [A join stalled although the sequencer was a healthy source](bugs/probes-skipped-only-healthy-source.md)
- [`verify` reported a difference while an endpoint was starting](bugs/verify-rejected-starting-endpoint.md)
- [`log prune` could not remove the damage that stopped the archiver](bugs/prune-failed-on-obsolete-damage.md)
- [`log dump --table` omitted commits before a truncation and a rename](bugs/dump-misses-truncated-renamed-table.md)
- [`log dump` counted the staged rows of 0.1.0 and 0.2.0 twice](bugs/dump-counted-staged-rows-twice.md)
- [Three rare forms got the wrong error, or none](bugs/rare-syntax-gets-wrong-error.md)
- [Valid conflict targets and dates got syntax errors](bugs/valid-forms-get-syntax-errors.md)
- [`INSERT ... SELECT` evaluated its list in the wrong order](bugs/insert-select-evaluation-order.md)
- [Concurrent writes of a hot row got `XX000`](bugs/internal-error-on-provisional-snapshot.md)
- [An interrupted restore could start as an empty cluster](bugs/interrupted-restore-started-empty.md)
- [`IntervalStyle` corrupted an index on an interval's text](bugs/interval-style-corrupts-index.md)
- [`jsonb_agg` over a function's alias wrapped each element](bugs/json-of-function-alias.md)
- [The last statement of a query string was outside its block](bugs/last-statement-outside-block.md)
- [The leader's backoff ended while its cause lasted](bugs/leader-backoff-expired.md)
- [A joiner's link probes saturated the sequencer's uplink](bugs/link-probes-exceed-copy-rate.md)
- [A missing segment made `restore` replay a discarded history](bugs/missing-segment-restored-discarded-history.md)
- [A new primary key value checked a `NOT VALID` foreign key](bugs/moved-row-checks-not-valid-key.md)
- [A nested array was stored as an array of texts](bugs/nested-array-stored-as-text.md)
- [Three small differences beside their fixes](bugs/nested-limits-and-collated-arbiter.md)
- [`ntile` of a column with nulls gave only nulls](bugs/ntile-after-null.md)
- [An online change ignored timeouts while it waited for a lock](bugs/online-change-ignores-timeouts.md)
- [An online change failed after a rename, but stayed in force](bugs/online-change-lost-by-rename.md)
- [One writer made an online primary key fail](bugs/primary-key-build-staged-conflict.md)
- [A regular expression misread a count with a leading zero](bugs/regex-count-with-leading-zero.md)
- [A rename ended another table's primary key build](bugs/rename-ends-primary-key-build.md)
- [`RENAME` failed beside a pending deferred check](bugs/rename-with-pending-check.md)
- [A deferred violation blocked changes to the other table](bugs/alter-beside-pending-check.md)
- [Cascades and checks ran in another order than PostgreSQL's](bugs/cascade-and-check-order.md)
- [A new foreign key inherited the `SET CONSTRAINTS` mode of another](bugs/constraint-mode-shared-by-name.md)
- [`min` and `max` of equal `bpchar` values, and the type of `nullif(time, interval)`](bugs/bpchar-extremum-and-nullif-type.md)
- [A renamed foreign key lost its `SET CONSTRAINTS` mode](bugs/renamed-constraint-loses-mode.md)
- [A repeated subquery did not match itself](bugs/repeated-subquery-refused.md)
- [`nextval` repeated a value after a concurrent `ALTER SEQUENCE`](bugs/replaced-counter-repeats-values.md)
- [`ALTER SEQUENCE` stopped inserts on every node](bugs/reservation-deadlock.md)
- [A large commit over a slow link got neither a result nor an error](bugs/resent-commit-never-times-out.md)
- [A staged transaction waited twice for a sequencer](bugs/staged-write-waits-twice.md)
- [Reverse scans stepped through a dropped relation](bugs/index-commit-stalls.md)
- [A large transaction's `COMMIT` never ended](bugs/heartbeat-starves-staged-commit.md)
- [Repeated loads kept a commit with slow reads from ending](bugs/loads-starve-slow-commit.md)
- [A load on a slow disk never ended, and kept its table lock](bugs/heartbeats-starve-slow-load.md)
- [A checkpoint lacked the last writes](bugs/atomic-flush-returns-early.md)
- [The scrub restarted the repair that a failed read had begun](bugs/scrub-restarts-repair.md)
- [Warming the cache closed a damaged shard](bugs/cache-warming-closes-shard.md)
- [Voters with slow syncs never elected a leader](bugs/slow-sync-prevents-election.md)
- [Purged voters copied their shards forever beside a restarted leader](bugs/successor-ahead-of-leader.md)
- [Two development builds in one cluster lost a write](bugs/mixed-builds-lose-write.md)
- [The floor of `SerializabilityTest` failed after a change to staging](serializability-test-floor.md)
- [After an outage, other nodes deleted a live origin's stages](bugs/stages-taken-over-after-outage.md)
- [A commit that a sequencer kept refusing as stale got `57P03`](bugs/refused-commit-gets-57p03.md)
- [A write behind a failed `BEGIN` committed by itself](bugs/failed-begin-autocommits.md)
- [A fatal error replaced the reply to a commit](bugs/fatal-error-hid-commit.md)
- [Retries of large transactions aborted each other](bugs/retry-loses-table-locks.md)
- [A load ignores protected ranges after eight waits](bugs/load-ignores-ninth-protected-range.md)
- [An update of a parent row can wait for a commit with many foreign key checks](bugs/parent-update-awaits-commit.md)
- [A staged update of a parent row aborted a load of its children](bugs/staged-parent-update-aborts-load.md)
- [A staged schema change made large statements retry without end](bugs/staged-schema-change-livelock.md)
- [A staged write ignored row locks](bugs/staged-write-ignores-row-locks.md)
- [The background scan of advisory leases always failed](bugs/lease-scan-always-failed.md)
- [A rolling restart stopped the cluster after a voter had copied its data](bugs/ready-before-promotion.md)
- [A voter with an empty disk was ready before its promotion](bugs/wiped-voter-ready-before-promotion.md)
- [Three ready nodes did not tolerate the loss of one](bugs/ready-with-one-voter.md)
- [Lock waiters failed at the fourth failover](bugs/lock-waiters-fail-after-failovers.md)
- [A retry with an advisory lock waited for its own read protection](bugs/retry-waits-for-own-protection.md)
- [Advisory releases delayed errors in an outage, and were late in a query string](bugs/late-advisory-release.md)
- [A new advisory lock hid the revocation of one that guarded a write](bugs/new-lease-hides-revocation.md)
- [A locking query delayed the release of advisory locks](bugs/locking-query-keeps-advisory-locks.md)
- [A locking query returns a row that its own statement updated](bugs/locking-query-returns-own-update.md)
- [Clients waited without an error while a batch's transfer kept restarting](bugs/restarted-transfer-never-times-out.md)
- [An autocommit `INSERT` got `40001` beside `ALTER SEQUENCE`](bugs/retired-counter-not-retried.md)
- [Returning replicas with different old files make the sources upload more than one copy](bugs/returning-replicas-upload-more.md)
- [`ROLLBACK TO` ran under the failed subtransaction's timeout](bugs/rollback-to-times-out.md)
- [pgjdbc's `ResultSet.updateRow` got `42601`](bugs/row-description-without-table.md)
- [An `IN` list of rows compared in a common type](bugs/row-list-common-type.md)
- [Valid schema statements were refused](bugs/schema-statements-refused.md)
- [A column could own only one sequence](bugs/second-owned-sequence.md)
- [One node reserved all of a bounded sequence](bugs/sequence-exhausted-by-blocks.md)
- [`ALTER SEQUENCE` missed its own transaction's values](bugs/sequence-read-at-snapshot.md)
- [`setval` from `nextval` moved a sequence back](bugs/setval-below-other-nodes.md)
- [`setval` from `nextval` in a block repeated values](bugs/setval-in-block-repeats-values.md)
- [A lone block conflicted with its own `nextval`](bugs/setval-conflicts-with-own-reservation.md)
- [Six small differences in expressions and time zones](bugs/small-expression-differences.md)
- [A session missed its own online schema change](bugs/stale-read-misses-online-change.md)
- [A stored `[[:^alpha:]]` failed every write](bugs/stored-negated-class.md)
- [A subquery locked rows beside a false condition](bugs/subquery-locks-beside-false-condition.md)
- [The survivors of `recover` discarded every copy of the kept data](bugs/survivors-discard-kept-data.md)
- [A type change altered or skipped a check](bugs/type-change-alters-checks.md)
- [A type change left a validated check that a row violates](bugs/type-change-skips-check.md)
- [A foreign key that failed to be added had already cascaded](bugs/unfinished-foreign-key-cascades.md)
- [An unfinished primary key could be neither seen nor dropped](bugs/unfinished-primary-key-invisible.md)
- [Unlisted functions of PostgreSQL got `42883`](bugs/unlisted-function-code.md)
- [A change to an unrelated object failed a block](bugs/unrelated-schema-change-conflicts.md)
- [An upgrade changed the values of indexed expressions](bugs/upgrade-changes-indexed-values.md)
- [A stored nested array was refused after the upgrade](bugs/stored-nested-array-refused.md)
- [The upgrade's casts made equal arrays differ](bugs/upgrade-casts-break-matching.md)
- [A large load failed under a unique `lower(email)` from 0.2.0](bugs/upgraded-index-fails-large-load.md)
- [A unique `lower(email)` from 0.2.0 admitted `É` and `é`](bugs/upsert-after-upgrade.md)
- [Valid upserts got `42P10` after a dump, or with a `timestamptz` literal](bugs/upsert-after-dump.md)
- [An upsert used an unfinished index](bugs/upsert-on-unfinished-index.md)
- [A column change missed a concurrent view](bugs/view-created-during-column-change.md)
- [Volatile calls ran more or less often than in PostgreSQL](bugs/volatile-call-counts.md)
- [An aggregate called a volatile group key again](bugs/volatile-group-key-in-aggregate.md)
- [An aggregate's `ORDER BY` did not decide its query level](bugs/aggregate-level-ignores-order.md)
- [A move between families failed writes at a damaged block](bugs/move-fails-writes-on-damage.md)
