package io.turnstile.sql.ddl;

import io.turnstile.log.LogPosition;
import io.turnstile.sql.BackgroundContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.IndexLayout;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.sort.TemporaryFiles;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The index builds of one node. It stores the progress of those that run here, continues those
 * whose node has stopped doing so, and rebuilds the indexes of earlier releases. Concurrent builds
 * of one index are safe, so the timeouts only avoid repeated work.
 */
public final class IndexBuildService implements AutoCloseable {
  /** A build without a heartbeat for this long is continued by the first node that notices. */
  public static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(10);

  private static final Logger LOGGER = LoggerFactory.getLogger(IndexBuildService.class);
  private static final Duration POLL_PERIOD = Duration.ofSeconds(1);

  /** How long the statement of a build that another node has published can still report it. */
  private static final Duration RESULT_RETENTION = Duration.ofMinutes(10);

  private static final Duration UPGRADE_RETRY_PERIOD = Duration.ofHours(1);

  /** A stored heartbeat, and the time at which this node first saw it. */
  private record Observation(long heartbeatCount, long sinceNanos) {}

  private final EngineServices services;
  private final TemporaryFiles temporaryFiles;
  private final Set<IndexBuild> runningBuilds = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().name("sql-index-builds").daemon().factory());

  // The caller of maintainIndexes owns the following fields.
  private final Map<Long, Observation> observationsByRelationId = new HashMap<>();

  /** The indexes whose upgrade has failed or met duplicates since {@link #upgradeCheckNanos}. */
  private final Set<Long> skippedRelationIds = new HashSet<>();

  private long upgradeCheckNanos;
  private boolean canHaveUpgrades = true;
  private boolean hasLoggedChecks;
  private boolean hasLoggedCompletion;

  public IndexBuildService(EngineServices services, TemporaryFiles temporaryFiles) {
    this.services = services;
    this.temporaryFiles = temporaryFiles;
  }

  /**
   * Runs {@link #storeProgress} and {@link #maintainIndexes} periodically while the node serves.
   */
  public void start() {
    schedulePeriodically(this::storeProgress);
    schedulePeriodically(() -> maintainIndexes(System.nanoTime()));
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private void schedulePeriodically(Runnable task) {
    Runnable guardedTask =
        () -> {
          try {
            if (services.transactionManager().getNotServingReason().isEmpty()) {
              task.run();
            }
          } catch (TransactionException e) {
            LOGGER.debug("Index maintenance will be repeated: {}", e.getMessage());
          } catch (RuntimeException e) {
            if (!executor.isShutdown()) {
              LOGGER.warn("Index maintenance has failed, and will be repeated: {}", e.toString());
            }
          }
        };
    long periodMillis = POLL_PERIOD.toMillis();
    var _ =
        executor.scheduleWithFixedDelay(
            guardedTask, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
  }

  /** Returns a build whose progress this service stores until {@link #endBuild}. */
  IndexBuild beginBuild(SchemaSteps steps, Declaration declaration) {
    var build = new IndexBuild(steps, declaration, temporaryFiles);
    runningBuilds.add(build);
    return build;
  }

  void endBuild(IndexBuild build) {
    runningBuilds.remove(build);
  }

  /** Writes a heartbeat for each build of this node. Blocks. */
  public void storeProgress() {
    for (IndexBuild build : runningBuilds) {
      InternalTransactions.run(
          services.transactionManager(),
          transaction -> {
            BuildProgress.read(transaction, build.getRelationId())
                .ifPresent(stored -> stored.advanceTo(build.getCompleteKey()).write(transaction));
            return true;
          });
    }
  }

  /**
   * Completes the abandoned builds and, unless another node is at it, the upgrades. Blocks until
   * they have ended. One thread calls this at a time.
   *
   * @param nowNanos the time of a monotonic clock
   */
  public void maintainIndexes(long nowNanos) {
    List<BuildProgress> builds = readLocally(BuildProgress::readAll);
    observationsByRelationId
        .keySet()
        .retainAll(builds.stream().map(BuildProgress::relationId).toList());
    for (BuildProgress build : builds) {
      Duration idleTime = observeIdleTime(build, nowNanos);
      if (idleTime.compareTo(TAKEOVER_TIMEOUT) >= 0) {
        continueBuild(build, idleTime);
      }
    }
    if (!hasLoggedChecks) {
      completeCatalogIndex();
      hasLoggedChecks =
          readLocally(
              transaction -> {
                IndexUpgrade.logUnvalidatedChecks(new Catalog(transaction));
                return true;
              });
      upgradeCheckNanos = nowNanos;
    }
    if (nowNanos - upgradeCheckNanos >= UPGRADE_RETRY_PERIOD.toNanos()) {
      upgradeCheckNanos = nowNanos;
      skippedRelationIds.clear();
      canHaveUpgrades = true;
    }
    if (canHaveUpgrades && !containsUpgrade(builds)) {
      upgradeIndexes();
    }
  }

  /** A new database gets its index with its first schema change. */
  private void completeCatalogIndex() {
    if (readLocally(transaction -> new Catalog(transaction).hasUnindexedEntries())) {
      createSteps("")
          .runStep(
              editor -> {
                editor.getCatalog().completeIndex();
                return true;
              });
    }
  }

  private Duration observeIdleTime(BuildProgress build, long nowNanos) {
    Observation observation =
        observationsByRelationId.merge(
            build.relationId(),
            new Observation(build.heartbeatCount(), nowNanos),
            (earlier, later) -> earlier.heartbeatCount == later.heartbeatCount ? earlier : later);
    return Duration.ofNanos(nowNanos - observation.sinceNanos);
  }

  private static boolean isUpgradeRunning(SchemaEditor editor) {
    return containsUpgrade(BuildProgress.readAll(editor.getTransaction()));
  }

  private static boolean containsUpgrade(List<BuildProgress> builds) {
    return builds.stream().anyMatch(build -> build.userName().isEmpty());
  }

  private void continueBuild(BuildProgress observed, Duration idleTime) {
    SchemaSteps steps = createSteps(observed.userName());
    steps
        .runStep(editor -> takeOverBuild(editor, observed, idleTime))
        .ifPresent(declaration -> completeBuild(steps, declaration, "Continuing the build"));
  }

  /** Returns empty if the build has ended, or if a node has stored a further heartbeat. */
  private static Optional<Declaration> takeOverBuild(
      SchemaEditor editor, BuildProgress observed, Duration idleTime) {
    Transaction transaction = editor.getTransaction();
    if (BuildProgress.read(transaction, observed.relationId())
        .filter(stored -> stored.heartbeatCount() == observed.heartbeatCount())
        .isEmpty()) {
      return Optional.empty();
    }
    var change = new PendingIndex(observed.relationId());
    Optional<TableDefinition> table =
        Declaration.findTable(editor.getCatalog(), observed.tableId(), observed.tableName());
    if (table.filter(change::isDeclaredIn).isPresent()) {
      observed.advanceTo(observed.nextKey()).write(transaction);
      return Optional.of(new Declaration(table.get(), change));
    }
    if (table.filter(change::isPublishedIn).isEmpty()
        || idleTime.compareTo(RESULT_RETENTION) >= 0) {
      BuildProgress.delete(transaction, observed.relationId());
    }
    return Optional.empty();
  }

  /** Returns when no index is left, or another node has begun an upgrade. */
  private void upgradeIndexes() {
    SchemaSteps steps = createSteps("");
    while (true) {
      List<IndexUpgrade> upgrades =
          steps.runStep(editor -> IndexUpgrade.listUpgrades(editor.getCatalog())).stream()
              .filter(upgrade -> !skippedRelationIds.contains(upgrade.relationId()))
              .toList();
      if (upgrades.isEmpty()) {
        // The result of another node's rebuild can need a second one.
        canHaveUpgrades = steps.runStep(IndexBuildService::isUpgradeRunning);
        if (!canHaveUpgrades && !hasLoggedCompletion) {
          hasLoggedCompletion = true;
          LOGGER.info(
              "No index awaits an upgrade; skippedIndexCount={}", skippedRelationIds.size());
        }
        return;
      }
      for (IndexUpgrade upgrade : upgrades) {
        if (!upgradeIndex(steps, upgrade)) {
          return;
        }
      }
    }
  }

  /** Returns false if the turn is another node's, so that one index is rebuilt at a time. */
  private boolean upgradeIndex(SchemaSteps steps, IndexUpgrade upgrade) {
    IndexLayout layout = steps.runStep(upgrade::chooseLayout).orElse(null);
    if (layout == null) {
      skippedRelationIds.add(upgrade.relationId());
      return true;
    }
    Optional<Declaration> declaration =
        steps.runStep(
            editor ->
                isUpgradeRunning(editor)
                    ? Optional.empty()
                    : upgrade.declareRebuild(editor, layout));
    if (declaration.isPresent()
        && !completeBuild(steps, declaration.get(), "Upgrading the layout")) {
      skippedRelationIds.add(upgrade.relationId());
    }
    return declaration.isPresent();
  }

  /**
   * Publishes the index, or removes its declaration and returns false. After a {@link
   * TransactionException} the declaration stays, and a node continues the build later.
   */
  private boolean completeBuild(SchemaSteps steps, Declaration declaration, String action) {
    IndexBuild build = beginBuild(steps, declaration);
    try {
      publishIndex(steps, declaration, build, action);
      return true;
    } catch (SqlException e) {
      // Another schema change or another node has ended the build.
      if (e.getState() == SqlState.SERIALIZATION_FAILURE) {
        return true;
      }
      LOGGER.warn("Cannot build an index of table={}: {}", declaration.tableName(), e.getMessage());
      steps.runStep(declaration::removeUnlessPublished);
      return false;
    } finally {
      endBuild(build);
    }
  }

  private static void publishIndex(
      SchemaSteps steps, Declaration declaration, IndexBuild build, String action) {
    var change = (PendingIndex) declaration.change();
    IndexDefinition index =
        steps.runStep(editor -> change.findIndex(declaration.getTable(editor))).orElseThrow();
    LOGGER.info("{} of index={} of table={}", action, index.name(), declaration.tableName());
    // Nobody waits for the upgrade of an index that queries can use.
    boolean isUrgent = !index.isPublished() || index.layout() == IndexLayout.STALE;
    build.writeEntries(
        isUrgent ? ParallelScan.getThreadCount() : ParallelScan.getBackgroundThreadCount());
    steps.runStep(
        editor -> {
          change.publishChange(editor, declaration.getTable(editor));
          // Only the build of a new index has a statement that can ask for its result.
          if (index.isPublished()) {
            BuildProgress.delete(editor.getTransaction(), change.relationId());
          }
          return true;
        });
    LOGGER.info("Built index={} of table={}", index.name(), declaration.tableName());
  }

  private SchemaSteps createSteps(String userName) {
    return new SchemaSteps(new BackgroundContext(services.memoryPool(), userName), services);
  }

  /** Needs no sequencer. */
  private <T> T readLocally(Function<Transaction, T> reader) {
    try (Transaction transaction =
        InternalTransactions.await(
            services.transactionManager().begin(new Freshness.Validated(LogPosition.ZERO)))) {
      return reader.apply(transaction);
    }
  }
}
