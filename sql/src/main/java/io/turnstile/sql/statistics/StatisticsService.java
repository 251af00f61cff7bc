package io.turnstile.sql.statistics;

import io.turnstile.log.LogPosition;
import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionManager;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Caches the stored statistics of the tables that this node uses, and collects them again when they
 * are old. They are replicated rows, so one node's collection serves all, a new node included.
 * Sampling reads a local snapshot in a transaction that never commits, so it has no conflicts.
 * Thread-safe.
 */
public final class StatisticsService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StatisticsService.class);
  private static final Freshness LOCAL_SNAPSHOT = new Freshness.Validated(LogPosition.ZERO);
  private static final Duration POLL_PERIOD = Duration.ofSeconds(1);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  /** The age at which statistics are old, for a table of {@code REFERENCE_ROW_COUNT} rows. */
  private static final Duration REFRESH_PERIOD = Duration.ofSeconds(5);

  private static final double REFERENCE_ROW_COUNT = 10_000;

  /** A smaller table has the refresh period of this size, which is one second. */
  private static final double MIN_ROW_COUNT = 80;

  /** A node spends at most the reciprocal of this share of its time on refreshing statistics. */
  private static final int PAUSE_FACTOR = 100;

  /** What this node knows about one table. */
  private static final class CachedTable {
    /** The definition that was last used or loaded. */
    volatile TableDefinition definition;

    /** By relation ID. */
    volatile Map<Long, IndexStatistics> statistics = Map.of();

    /** Whether a statement has used the table since the last poll. */
    volatile boolean isUsed = true;

    /** Whether a load has found other statistics since the last poll. */
    volatile boolean hasChanged = true;

    /** The encoded form of {@link #statistics}. Guarded by the monitor. */
    private Map<Long, byte[]> storedValues = Map.of();

    /** The position of the snapshot that has {@link #storedValues}. Guarded by the monitor. */
    private long loadedPosition;

    // The caller of refreshStatistics owns the following fields.
    long lastUseNanos;
    long refreshNanos;
    boolean isUsedSinceCollection;
    boolean hasFailed;

    CachedTable(TableDefinition definition) {
      this.definition = definition;
    }

    synchronized void update(TableDefinition table, Map<Long, byte[]> values, long position) {
      if (position < loadedPosition) {
        return;
      }
      loadedPosition = position;
      definition = table;
      if (values.size() != storedValues.size()
          || !values.keySet().stream()
              .allMatch(id -> Arrays.equals(values.get(id), storedValues.get(id)))) {
        Map<Long, IndexStatistics> decoded = new HashMap<>();
        values.forEach(
            (id, value) ->
                IndexStatistics.decode(value).ifPresent(index -> decoded.put(id, index)));
        storedValues = values;
        statistics = Map.copyOf(decoded);
        hasChanged = true;
      }
    }
  }

  /** The encoded statistics of one index, before and after a collection. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Change(byte @Nullable [] oldValue, byte[] newValue) {}

  private final TransactionManager transactionManager;
  private final Map<Long, CachedTable> tablesById = new ConcurrentHashMap<>();
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          1, Thread.ofPlatform().name("sql-statistics").daemon().factory());

  /** What remains of the pause after the last refresh. Owned like the fields of a table. */
  private long pauseNanos;

  private long lastPollNanos;

  public StatisticsService(TransactionManager transactionManager) {
    this.transactionManager = transactionManager;
  }

  /** Runs {@link #refreshStatistics} periodically while the node serves. */
  public void start() {
    long periodMillis = POLL_PERIOD.toMillis();
    var _ =
        executor.scheduleWithFixedDelay(
            () -> {
              if (transactionManager.getNotServingReason().isEmpty()) {
                refreshStatistics(System.nanoTime());
              }
            },
            periodMillis,
            periodMillis,
            TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  /**
   * Returns the statistics of the indexes of {@code table} by relation ID, and keeps them current.
   * The first call for a table reads one local key for each index.
   */
  public Map<Long, IndexStatistics> getStatistics(TableDefinition table) {
    CachedTable cached = tablesById.get(table.id());
    if (cached == null) {
      var loaded = new CachedTable(table);
      try {
        loadStatistics(loaded, LOCAL_SNAPSHOT);
      } catch (RuntimeException e) {
        // The statement needs no statistics. The next poll repeats the load, and reports a failure.
        LOGGER.debug("Statistics of table={} are unavailable: {}", table.name(), e.getMessage());
      }
      cached = tablesById.computeIfAbsent(table.id(), _ -> loaded);
    }
    if (!cached.isUsed) {
      cached.isUsed = true;
    }
    return cached.statistics;
  }

  /** Has the statistics of a table with secondary indexes ready before a query needs them. */
  public void recordWrite(TableDefinition table) {
    if (table.indexes().size() > 1) {
      var _ = getStatistics(table);
    }
  }

  /** Collects the statistics of the committed rows of {@code table}, for {@code ANALYZE}. */
  public void analyzeTable(TableDefinition table, ExecutionContext context) {
    CachedTable cached = tablesById.computeIfAbsent(table.id(), _ -> new CachedTable(table));
    cached.definition = table;
    cached.isUsed = true;
    try {
      collectStatistics(
          cached, new Freshness.Strict(), context::checkCancellation, context::findInterruption);
    } catch (TransactionException e) {
      if (e.getReason() != TransactionException.Reason.LOCK_NOT_AVAILABLE) {
        throw e;
      }
      // An open transaction has staged the deletion of these statistics. A later refresh repeats
      // it.
      LOGGER.debug("Statistics of table={} were not stored: {}", table.name(), e.getMessage());
    }
  }

  /**
   * Loads what other nodes have stored, and collects the statistics that are missing or old, of the
   * tables that are in use. Calls are serial.
   */
  public void refreshStatistics(long nowNanos) {
    pauseNanos = Math.max(0, pauseNanos - Math.max(0, nowNanos - lastPollNanos));
    lastPollNanos = nowNanos;
    CachedTable oldest = null;
    for (CachedTable cached : List.copyOf(tablesById.values())) {
      if (cached.isUsed) {
        cached.isUsed = false;
        cached.isUsedSinceCollection = true;
        cached.lastUseNanos = nowNanos;
      }
      if (nowNanos - cached.lastUseNanos > IDLE_TIMEOUT.toNanos()) {
        tablesById.remove(cached.definition.id());
      } else if (tryRefresh(cached, nowNanos, () -> pollTable(cached, nowNanos))
          && cached.isUsedSinceCollection
          && nowNanos - cached.refreshNanos >= 0
          && (oldest == null || cached.refreshNanos - oldest.refreshNanos < 0)) {
        oldest = cached;
      }
    }
    if (oldest != null && pauseNanos == 0) {
      long startNanos = System.nanoTime();
      refreshTable(oldest, nowNanos);
      pauseNanos = PAUSE_FACTOR * (System.nanoTime() - startNanos);
    }
  }

  /** Loads the table, and collects missing statistics without a pause. */
  private void pollTable(CachedTable cached, long nowNanos) {
    if (!loadStatistics(cached, LOCAL_SNAPSHOT)) {
      // The table has been dropped or renamed, or its creation has not committed.
      tablesById.remove(cached.definition.id());
      cached.isUsedSinceCollection = false;
      return;
    }
    if (cached.hasChanged) {
      cached.hasChanged = false;
      scheduleRefresh(cached, nowNanos);
    }
    if (!cached.hasFailed
        && cached.statistics.size() < TableSampler.listSampledIndexes(cached.definition).size()) {
      refreshTable(cached, nowNanos);
    }
  }

  private void refreshTable(CachedTable cached, long nowNanos) {
    Runnable cancellationCheck =
        () -> {
          if (executor.isShutdown()) {
            throw new CancellationException("the node is shutting down");
          }
        };
    cached.hasFailed =
        !tryRefresh(
            cached,
            nowNanos,
            () -> collectStatistics(cached, LOCAL_SNAPSHOT, cancellationCheck, () -> null));
    // A transaction that was writing can have committed after the snapshot.
    cached.isUsedSinceCollection = cached.hasFailed || cached.hasChanged;
    cached.hasChanged = false;
    scheduleRefresh(cached, nowNanos);
  }

  private boolean tryRefresh(CachedTable cached, long nowNanos, Runnable action) {
    try {
      action.run();
      return true;
    } catch (RuntimeException e) {
      // Statistics can be recomputed, so no failure is fatal.
      boolean isExpected = e instanceof TransactionException || executor.isShutdown();
      (isExpected ? LOGGER.atDebug() : LOGGER.atWarn())
          .log(
              "Statistics of table={} were not refreshed: {}",
              cached.definition.name(),
              e.toString());
      scheduleRefresh(cached, nowNanos);
      return false;
    }
  }

  /**
   * A larger table changes its distribution more slowly. The random part lets one node collect
   * before the others, whose period restarts when they load the result.
   */
  private static void scheduleRefresh(CachedTable cached, long nowNanos) {
    IndexStatistics rows = cached.statistics.get(cached.definition.getPrimaryIndex().relationId());
    double sizeFactor =
        rows == null
            ? 1
            : Math.cbrt(Math.max(MIN_ROW_COUNT, rows.getEntryCount()) / REFERENCE_ROW_COUNT);
    double periodNanos = REFRESH_PERIOD.toNanos() * sizeFactor;
    cached.refreshNanos =
        nowNanos + (long) (periodNanos * ThreadLocalRandom.current().nextDouble(1, 2));
  }

  private void collectStatistics(
      CachedTable cached,
      Freshness freshness,
      Runnable cancellationCheck,
      Supplier<@Nullable SqlException> interruption) {
    Map<Long, Change> changes = new HashMap<>();
    try (Transaction snapshot = InternalTransactions.await(transactionManager.begin(freshness))) {
      TableDefinition table = findTable(snapshot, cached);
      if (table == null) {
        return;
      }
      new TableSampler(table, snapshot, cancellationCheck)
          .sampleIndexes()
          .forEach(
              (relationId, statistics) -> {
                byte[] value = statistics.encode();
                byte[] storedValue = snapshot.get(Catalog.encodeStatisticsKey(relationId));
                if (!Arrays.equals(value, storedValue)) {
                  changes.put(relationId, new Change(storedValue, value));
                }
              });
    }
    if (!changes.isEmpty()) {
      InternalTransactions.runWithProtectionTimeout(
          transactionManager,
          interruption,
          transaction ->
              storeChanges(transaction, cached, changes, freshness instanceof Freshness.Strict));
    }
    loadStatistics(cached, new Freshness.Strict());
  }

  /**
   * The read of the definition keeps statistics from outliving their index. Unless {@code
   * shouldOverwrite}, what was stored during the sampling stays, since it can be more recent.
   */
  private static boolean storeChanges(
      Transaction transaction,
      CachedTable cached,
      Map<Long, Change> changes,
      boolean shouldOverwrite) {
    TableDefinition table = findTable(transaction, cached);
    if (table == null) {
      return false;
    }
    transaction.yieldToStages();
    for (IndexDefinition index : table.indexes()) {
      Change change = changes.get(index.relationId());
      byte[] key = Catalog.encodeStatisticsKey(index.relationId());
      if (change != null
          && (shouldOverwrite || Arrays.equals(change.oldValue, transaction.get(key)))) {
        transaction.put(key, change.newValue);
      }
    }
    return true;
  }

  /** Returns false if the snapshot lacks the table. */
  private boolean loadStatistics(CachedTable cached, Freshness freshness) {
    try (Transaction snapshot = InternalTransactions.await(transactionManager.begin(freshness))) {
      TableDefinition table = findTable(snapshot, cached);
      if (table == null) {
        return false;
      }
      Map<Long, byte[]> values = new HashMap<>();
      for (IndexDefinition index : TableSampler.listSampledIndexes(table)) {
        byte[] value = snapshot.get(Catalog.encodeStatisticsKey(index.relationId()));
        if (value != null) {
          values.put(index.relationId(), value);
        }
      }
      cached.update(table, values, snapshot.getSnapshotPosition());
      return true;
    }
  }

  private static @Nullable TableDefinition findTable(Transaction transaction, CachedTable cached) {
    TableDefinition known = cached.definition;
    return new Catalog(transaction).findEntry(known.fullName()) instanceof TableDefinition table
            && table.id() == known.id()
        ? table
        : null;
  }
}
