package io.turnstile.sql.activity;

import io.turnstile.sql.parser.StatementShape;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Counts the statements and transactions of one node since its start. Thread-safe; no update waits
 * for a lock.
 */
public final class StatementStatistics {
  /** Bounds the heap, and the answer to another node, to about 1 MB. */
  public static final int MAX_STATEMENT_COUNT = 1000;

  private static final int EVICTED_STATEMENT_COUNT = MAX_STATEMENT_COUNT / 10;

  /** The counters of {@code pg_stat_database}. */
  public record DatabaseTotals(
      long commitCount,
      long rollbackCount,
      long conflictCount,
      long deadlockCount,
      long temporaryBytes) {}

  private record Key(String userName, long queryId) {}

  /** The counters of one statement of one user. */
  public final class Counters {
    private final String query;
    private final LongAdder callCount = new LongAdder();
    private final LongAdder rowCount = new LongAdder();
    private final LongAdder totalNanos = new LongAdder();
    private final LongAccumulator minNanos = new LongAccumulator(Math::min, Long.MAX_VALUE);
    private final LongAccumulator maxNanos = new LongAccumulator(Math::max, 0);
    private final AtomicLong errorCount = new AtomicLong();
    private final AtomicLong conflictCount = new AtomicLong();
    private final AtomicLong retryCount = new AtomicLong();
    private final AtomicLong temporaryBytes = new AtomicLong();

    // Guarded by evictionLock: the time of the executions, halved at each eviction.
    private long recentNanos;
    private long nanosAtEviction;

    private Counters(String query) {
      this.query = query;
    }

    public void addCall(long nanos, long rows, long spilledBytes) {
      rowCount.add(rows);
      totalNanos.add(nanos);
      minNanos.accumulate(nanos);
      maxNanos.accumulate(nanos);
      callCount.increment();
      if (spilledBytes > 0) {
        temporaryBytes.addAndGet(spilledBytes);
        totalTemporaryBytes.addAndGet(spilledBytes);
      }
    }

    public void addError() {
      errorCount.incrementAndGet();
    }

    public void addConflict(boolean isRetried) {
      conflictCount.incrementAndGet();
      retryCount.addAndGet(isRetried ? 1 : 0);
    }

    private StatementTotals getTotals(Key key) {
      return new StatementTotals(
          key.userName,
          key.queryId,
          query,
          callCount.sum(),
          errorCount.get(),
          rowCount.sum(),
          totalNanos.sum(),
          minNanos.get(),
          maxNanos.get(),
          conflictCount.get(),
          retryCount.get(),
          temporaryBytes.get());
    }

    private void decayTime() {
      long nanos = totalNanos.sum();
      recentNanos = recentNanos / 2 + nanos - nanosAtEviction;
      nanosAtEviction = nanos;
    }
  }

  private final Map<Key, Counters> countersByKey = new ConcurrentHashMap<>();
  private final ReentrantLock evictionLock = new ReentrantLock();
  private final LongAdder commitCount = new LongAdder();
  private final LongAdder rollbackCount = new LongAdder();
  private final AtomicLong totalConflictCount = new AtomicLong();
  private final AtomicLong deadlockCount = new AtomicLong();
  private final AtomicLong totalTemporaryBytes = new AtomicLong();

  public Counters getCounters(String userName, StatementShape shape) {
    var key = new Key(userName, shape.queryId());
    Counters counters = countersByKey.get(key);
    if (counters != null) {
      return counters;
    }
    if (countersByKey.size() >= MAX_STATEMENT_COUNT && evictionLock.tryLock()) {
      try {
        evictStatements();
      } finally {
        evictionLock.unlock();
      }
    }
    return countersByKey.computeIfAbsent(key, _ -> new Counters(shape.text()));
  }

  /** Removes the statements with the least recent time, but none whose first call is running. */
  private void evictStatements() {
    List<Map.Entry<Key, Counters>> entries = new ArrayList<>(countersByKey.entrySet());
    for (Map.Entry<Key, Counters> entry : entries) {
      entry.getValue().decayTime();
    }
    entries.sort(
        Comparator.comparingLong(
            entry ->
                entry.getValue().nanosAtEviction == 0
                    ? Long.MAX_VALUE
                    : entry.getValue().recentNanos));
    entries.stream()
        .limit(Math.max(0, entries.size() - MAX_STATEMENT_COUNT + EVICTED_STATEMENT_COUNT))
        .forEach(entry -> countersByKey.remove(entry.getKey()));
  }

  public void addTransaction(boolean isCommitted) {
    (isCommitted ? commitCount : rollbackCount).increment();
  }

  public void addConflict(boolean isDeadlock) {
    (isDeadlock ? deadlockCount : totalConflictCount).incrementAndGet();
  }

  /** Returns the {@code maxCount} statements with the most time. */
  public List<StatementTotals> listStatements(int maxCount) {
    return StatementTotals.mergeAll(
        countersByKey.entrySet().stream()
            .map(entry -> entry.getValue().getTotals(entry.getKey()))
            .filter(totals -> totals.callCount() > 0),
        maxCount);
  }

  public void resetStatements() {
    countersByKey.clear();
  }

  public DatabaseTotals getDatabaseTotals() {
    return new DatabaseTotals(
        commitCount.sum(),
        rollbackCount.sum(),
        totalConflictCount.get(),
        deadlockCount.get(),
        totalTemporaryBytes.get());
  }
}
