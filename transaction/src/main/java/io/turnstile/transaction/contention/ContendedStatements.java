package io.turnstile.transaction.contention;

import io.turnstile.log.KeyRange;
import io.turnstile.runtime.Clock;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What one node has learned about the statements that lose conflicts. Evidence is kept for each
 * statement, so that a query which merely displays a hot row never blocks its writers. Thread-safe.
 */
public final class ContendedStatements {
  private static final int MAX_ENTRY_COUNT = 4096;
  private static final int MAX_KEY_BYTES = 512;
  private static final long LIFETIME_NANOS = Duration.ofMinutes(1).toNanos();

  /** A row stays hot while at least one in four of its lockers writes it. */
  private static final int SCORE_PER_WRITE = 3;

  private static final int MAX_SCORE = 48;

  /** A row whose readers usually go on to write it, and have lost conflicts on it. */
  private record HotRow(int score, long lastWriteNanos) {}

  private record StagedLoss(LostAttempts attempts, int valuesHash, long timeNanos) {}

  private final Clock clock;

  /** Changed only under {@code this}. No inner map is empty. */
  private final Map<Long, NavigableMap<byte[], HotRow>> hotRowsByStatement =
      new ConcurrentHashMap<>();

  private int hotRowCount;

  /** By the statement that began to stage, for a retry on another connection. */
  private final Map<Long, StagedLoss> stagedLosses = new ConcurrentHashMap<>();

  private final RetainedLosses retainedLosses;

  /** {@code maxLossBytes} bounds the key lists of all clients' lost attempts. */
  public ContendedStatements(Clock clock, long maxLossBytes) {
    this.clock = clock;
    retainedLosses = new RetainedLosses(maxLossBytes);
  }

  void setLostAttempts(ConflictHistory history, LostAttempts attempts) {
    history.setLastLossNanos(clock.getMonotonicNanos());
    retainedLosses.setLostAttempts(history, attempts);
  }

  void setDeadlockVictim(ConflictHistory history, long firstAttemptId, Set<Long> statementIds) {
    history.setDeadlockVictim(
        new ConflictHistory.DeadlockVictim(
            firstAttemptId, statementIds, clock.getMonotonicNanos()));
  }

  /** An attempt that begins over a minute after its client's last loss is not a retry. */
  void removeExpiredLosses(ConflictHistory history) {
    ConflictHistory.DeadlockVictim victim = history.getDeadlockVictim();
    if (victim != null && clock.getMonotonicNanos() - victim.lastFailureNanos() > LIFETIME_NANOS) {
      history.setDeadlockVictim(null);
    }
    if (history.getLostAttempts().count() > 0
        && clock.getMonotonicNanos() - history.getLastLossNanos() > LIFETIME_NANOS) {
      setLostAttempts(history, LostAttempts.NONE);
    }
  }

  public boolean hasHotRows(long statementId) {
    return !hotRowsByStatement.isEmpty() && hotRowsByStatement.containsKey(statementId);
  }

  /** Forgets the rows that their readers have not written for a minute, and older losses. */
  public synchronized void removeExpiredRows() {
    long oldestNanos = clock.getMonotonicNanos() - LIFETIME_NANOS;
    hotRowsByStatement
        .values()
        .forEach(rows -> rows.values().removeIf(row -> row.lastWriteNanos() - oldestNanos < 0));
    hotRowsByStatement.values().removeIf(Map::isEmpty);
    stagedLosses.values().removeIf(loss -> loss.timeNanos() - oldestNanos < 0);
    hotRowCount = hotRowsByStatement.values().stream().mapToInt(Map::size).sum();
  }

  void addStagedLoss(long statementId, int valuesHash, LostAttempts attempts) {
    stagedLosses.put(statementId, new StagedLoss(attempts, valuesHash, clock.getMonotonicNanos()));
  }

  /** An execution with other values can be small, and is no retry. */
  LostAttempts removeStagedLoss(long statementId, IntSupplier valuesHash) {
    StagedLoss loss = stagedLosses.isEmpty() ? null : stagedLosses.get(statementId);
    return (loss != null
            && loss.valuesHash() == valuesHash.getAsInt()
            && stagedLosses.remove(statementId, loss))
        ? loss.attempts()
        : LostAttempts.NONE;
  }

  Set<byte[]> findHotKeys(long statementId, KeyRange range) {
    NavigableMap<byte[], HotRow> rows = hotRowsByStatement.get(statementId);
    return rows == null || Arrays.compareUnsigned(range.start(), range.end()) >= 0
        ? Set.of()
        : rows.subMap(range.start(), range.end()).keySet();
  }

  /** Records that a transaction wrote a contended key which the statement had read. */
  synchronized void recordWrite(long statementId, byte[] key) {
    HotRow row = findRow(statementId, key);
    if (row == null && (hotRowCount == MAX_ENTRY_COUNT || key.length > MAX_KEY_BYTES)) {
      return;
    }
    hotRowCount += row == null ? 1 : 0;
    int score = Math.min(MAX_SCORE, SCORE_PER_WRITE + (row == null ? 0 : row.score()));
    hotRowsByStatement
        .computeIfAbsent(statementId, _ -> new ConcurrentSkipListMap<>(Arrays::compareUnsigned))
        .put(key, new HotRow(score, clock.getMonotonicNanos()));
  }

  /** Records that a transaction locked the key for the statement, and did not write it. */
  synchronized void recordUnusedLock(long statementId, byte[] key) {
    hotRowsByStatement.computeIfPresent(
        statementId,
        (_, rows) -> {
          HotRow row = rows.get(key);
          if (row != null && row.score() > 1) {
            rows.put(key, new HotRow(row.score() - 1, row.lastWriteNanos()));
          } else if (row != null) {
            rows.remove(key);
            hotRowCount--;
          }
          return rows.isEmpty() ? null : rows;
        });
  }

  private @Nullable HotRow findRow(long statementId, byte[] key) {
    NavigableMap<byte[], HotRow> rows = hotRowsByStatement.get(statementId);
    return rows == null ? null : rows.get(key);
  }
}
