package io.turnstile.simulator;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.EventLoop;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.Transaction;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** The read-write transactions of a client. Each uses the API in the order that SQL does. */
final class WritePrograms {
  /** The statements of one attempt, without its commit. */
  interface Body {
    CompletableFuture<Void> run(RecordedTransaction transaction);
  }

  /** A transaction, which is retried with the same body. */
  record Program(String name, Body body) {}

  static final KeyRange SEAT_RANGE = KeyRange.ofPrefix(KeyLayout.startKey(1).toByteArray());

  private static final int SEAT_RELATION_ID = 1;
  private static final int HISTORY_RELATION_ID = 2;
  private static final int COUNTER_RELATION_ID = 3;
  private static final int SEATS_PER_EVENT = 4;
  private static final int HISTORY_ROW_COUNT = 200;
  private static final byte[] COUNTER_KEY = createKey(COUNTER_RELATION_ID, 0, 0);
  private static final byte[] MUTEX_KEY = createKey(COUNTER_RELATION_ID, 1, 0);
  private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

  private final Simulation simulation;
  private final EventLoop loop;
  private final int eventCount;

  WritePrograms(Simulation simulation, EventLoop loop, int eventCount) {
    this.simulation = simulation;
    this.loop = loop;
    this.eventCount = eventCount;
  }

  Program drawProgram() {
    byte[] seatKey = drawSeatKey();
    return switch (simulation.getRandom().nextInt(20)) {
      case 0, 1, 2 -> new Program("lock", transaction -> lockSeat(transaction, seatKey));
      case 3, 4 -> new Program("skipLocked", this::lockAvailableSeats);
      case 5 -> new Program("scan", transaction -> scanAndWrite(transaction, seatKey));
      case 6, 7 -> new Program("contended", transaction -> lockIfContended(transaction, seatKey));
      case 8 -> createLoad(drawHistoryRow());
      case 9 -> createIncrement();
      case 10 -> new Program("mutex", this::holdMutex);
      default -> new Program("plain", transaction -> writeSeats(transaction, seatKey));
    };
  }

  Program createLoad(int firstRow) {
    return new Program("bulk", transaction -> loadHistory(transaction, firstRow));
  }

  Program createIncrement() {
    return new Program(
        "increment",
        transaction -> {
          byte[] value = transaction.get(COUNTER_KEY);
          long count = value == null ? 0 : ByteBuffer.wrap(value).getLong();
          if (simulation.drawChance(0.2)) {
            // A conflict on this read refuses a commit whose value has already been passed on.
            transaction.scanRange(SEAT_RANGE, false);
          }
          if (simulation.drawChance(0.01)) {
            transaction.delete(COUNTER_KEY);
          } else {
            transaction.put(
                COUNTER_KEY, ByteBuffer.allocate(Long.BYTES).putLong(count + 1).array());
          }
          return delaySometimes(transaction, 0.01);
        });
  }

  Program createReadThenUpdate() {
    return new Program(
        "readThenUpdate",
        transaction ->
            runStatement(
                    transaction,
                    "readCounter",
                    () -> {
                      transaction.get(COUNTER_KEY);
                      return DONE;
                    })
                .thenComposeAsync(_ -> delaySometimes(transaction, 0.1), loop)
                .thenComposeAsync(_ -> createIncrement().body().run(transaction), loop));
  }

  /** Reads a seat that it does not write, so that write skew is possible without validation. */
  private CompletableFuture<Void> writeSeats(RecordedTransaction transaction, byte[] seatKey) {
    boolean isAvailable = transaction.get(seatKey) == null;
    if (simulation.drawChance(0.8)) {
      transaction.get(drawSeatKey());
    } else {
      transaction.readExistence(drawSeatKey());
    }
    if (isAvailable || simulation.drawChance(0.5)) {
      transaction.put(seatKey, drawValue(8));
    } else {
      transaction.delete(seatKey);
    }
    for (int i = simulation.getRandom().nextInt(4); i > 0; i--) {
      transaction.put(createHistoryKey(drawHistoryRow()), drawValue(40));
    }
    if (simulation.drawChance(0.02)) {
      int firstRow = drawHistoryRow();
      transaction.deleteRange(
          new KeyRange(createHistoryKey(firstRow), createHistoryKey(firstRow + 5)));
    }
    return delaySometimes(transaction, 0.05);
  }

  private CompletableFuture<Void> lockSeat(RecordedTransaction transaction, byte[] seatKey) {
    Transaction delegate = transaction.getDelegate();
    if (!delegate.isSnapshotStrict() && simulation.drawChance(0.5)) {
      simulation.countEvent("prefetchedReadIndexes");
      delegate.prefetchReadIndex();
    }
    return repeatUntilCurrent(
            transaction,
            () -> writeSeats(transaction, seatKey),
            _ -> {
              CompletableFuture<Boolean> lock =
                  delegate.lock(List.of(seatKey), simulation.drawChance(0.9));
              if (simulation.drawChance(0.1)) {
                loop.schedule(
                    simulation.drawDuration(1, 100), () -> cancelIfWaiting(delegate, lock));
              }
              return lock.thenCompose(
                  isCurrent ->
                      isCurrent
                          ? delegate.awaitPrefetchedReadIndex()
                          : CompletableFuture.completedFuture(false));
            })
        .thenComposeAsync(_ -> delaySometimes(transaction, 0.05), loop);
  }

  /** Locks a key that nobody writes, so that no conflict hides a second holder. */
  private CompletableFuture<Void> holdMutex(RecordedTransaction transaction) {
    Transaction delegate = transaction.getDelegate();
    return delegate
        .ensureStrictSnapshot()
        .thenComposeAsync(_ -> delegate.lock(List.of(MUTEX_KEY), true), loop)
        .thenComposeAsync(
            _ -> {
              transaction.recordGrant(MUTEX_KEY, simulation.getNowNanos());
              transaction.put(createHistoryKey(drawHistoryRow()), drawValue(40));
              return delaySometimes(transaction, 0.1);
            },
            loop);
  }

  private void cancelIfWaiting(Transaction transaction, CompletableFuture<Boolean> lock) {
    if (!lock.isDone()) {
      simulation.countEvent("canceledLockWaits");
      transaction.cancelLockWait();
    }
  }

  private CompletableFuture<Void> scanAndWrite(RecordedTransaction transaction, byte[] seatKey) {
    KeyRange eventRange = drawEventRange();
    return runStatement(
            transaction,
            "scan",
            () -> {
              transaction.scanRange(eventRange, simulation.drawChance(0.5));
              return writeSeats(transaction, seatKey);
            })
        .thenComposeAsync(_ -> delaySometimes(transaction, 0.2), loop);
  }

  private CompletableFuture<Void> lockIfContended(RecordedTransaction transaction, byte[] seatKey) {
    return runStatement(transaction, "writeSeats", () -> writeSeats(transaction, seatKey));
  }

  /** Runs {@code statement} with the locks that the contention policy chooses. */
  private CompletableFuture<Void> runStatement(
      RecordedTransaction transaction, String name, Supplier<CompletableFuture<Void>> statement) {
    Transaction delegate = transaction.getDelegate();
    delegate.startStatement(name.hashCode());
    return repeatUntilCurrent(
        transaction,
        statement,
        start -> {
          CompletableFuture<Boolean> lock =
              delegate.hasHotRows()
                  ? delegate.lockHotRows(start)
                  : CompletableFuture.completedFuture(true);
          if (!lock.isDone()) {
            simulation.countEvent("contendedReadLocks");
          }
          return lock;
        });
  }

  /** Runs {@code statement} again on a newer snapshot for as long as {@code lock} requires it. */
  private CompletableFuture<Void> repeatUntilCurrent(
      RecordedTransaction transaction,
      Supplier<CompletableFuture<Void>> statement,
      Function<Transaction.Savepoint, CompletableFuture<Boolean>> lock) {
    RecordedTransaction.Savepoint start = transaction.createSavepoint();
    return statement
        .get()
        .thenComposeAsync(_ -> lock.apply(start.savepoint()), loop)
        .thenComposeAsync(
            isCurrent ->
                isCurrent
                    ? DONE
                    : transaction
                        .restartFrom(start)
                        .thenComposeAsync(
                            _ -> repeatUntilCurrent(transaction, statement, lock), loop),
            loop);
  }

  private CompletableFuture<Void> lockAvailableSeats(RecordedTransaction transaction) {
    transaction.getDelegate().startStatement("skipLocked".hashCode());

    return transaction
        .getDelegate()
        .moveToCurrentSnapshot()
        .thenComposeAsync(_ -> lockCandidates(transaction), loop);
  }

  private CompletableFuture<Void> lockCandidates(RecordedTransaction transaction) {
    List<byte[]> candidateKeys = new ArrayList<>();
    try (KeyValueIterator seats = transaction.getDelegate().scanUntracked(SEAT_RANGE, false)) {
      while (seats.advance()) {
        candidateKeys.add(seats.getKey());
      }
    }
    int count = simulation.getRandom().nextInt(1, 3);
    return transaction
        .getDelegate()
        .lockAvailable(candidateKeys, count)
        .thenComposeAsync(
            selection -> {
              List<Integer> indexes = selection.lockedIndexes();
              simulation.checkInvariant(
                  indexes.size() <= count,
                  () -> "lockAvailable returned indexes=" + indexes + " for count=" + count);
              if (!indexes.isEmpty() && indexes.getLast() >= indexes.size()) {
                simulation.countEvent("skippedLockedRows");
              }
              for (int index : indexes) {
                transaction.recordGrant(candidateKeys.get(index), simulation.getNowNanos());
                transaction.get(candidateKeys.get(index));
                transaction.put(candidateKeys.get(index), drawValue(8));
              }
              transaction.put(createHistoryKey(drawHistoryRow()), drawValue(40));
              return delaySometimes(transaction, 0.1);
            },
            loop);
  }

  /** Two large statements, of which the first may be rolled back, and a scan of their writes. */
  private CompletableFuture<Void> loadHistory(RecordedTransaction transaction, int firstRow) {
    RecordedTransaction.Savepoint start = transaction.createSavepoint();
    return loadRows(transaction, firstRow, simulation.getRandom().nextInt(1, 10))
        .thenComposeAsync(
            _ -> {
              if (simulation.drawChance(0.2)) {
                transaction.rollbackTo(start);
              } else if (simulation.drawChance(0.5)) {
                transaction.createSavepoint();
              }
              return loadRows(transaction, firstRow + 3, simulation.getRandom().nextInt(1, 10));
            },
            loop)
        .thenComposeAsync(
            _ -> {
              transaction.scanRange(
                  new KeyRange(createHistoryKey(firstRow), createHistoryKey(firstRow + 8)),
                  simulation.drawChance(0.5));
              return delaySometimes(transaction, 0.1);
            },
            loop);
  }

  private CompletableFuture<Void> loadRows(RecordedTransaction transaction, int row, int rowCount) {
    if (rowCount == 0) {
      return DONE;
    }
    byte[] key = createHistoryKey(row);
    if (transaction.get(key) != null && simulation.drawChance(0.2)) {
      transaction.delete(key);
    } else {
      transaction.put(key, drawValue(40));
    }
    switch (simulation.getRandom().nextInt(30)) {
      case 0 -> transaction.get(drawSeatKey());
      case 1 -> transaction.scanRange(drawEventRange(), false);
      case 2 -> transaction.put(drawSeatKey(), drawValue(8));
      case 3 -> transaction.get(COUNTER_KEY);
      case 4, 5, 6 -> transaction.readExistence(drawSeatKey());
      default -> {}
    }
    return transaction
        .getDelegate()
        .stageWritesIfNeeded()
        .thenComposeAsync(_ -> loadRows(transaction, row + 1, rowCount - 1), loop);
  }

  private CompletableFuture<Void> delaySometimes(
      RecordedTransaction transaction, double probability) {
    if (!simulation.drawChance(probability)) {
      return DONE;
    }
    transaction.getDelegate().setIdle(Optional.of(Duration.ofSeconds(1)));
    var delay = new CompletableFuture<Void>();
    loop.schedule(simulation.drawDuration(200, 4000), () -> delay.complete(null));
    return delay.thenRun(transaction.getDelegate()::setActive);
  }

  private KeyRange drawEventRange() {
    BinaryWriter prefix = KeyLayout.startKey(SEAT_RELATION_ID);
    KeyLayout.writeInteger(prefix, simulation.getRandom().nextInt(eventCount));
    return KeyRange.ofPrefix(prefix.toByteArray());
  }

  private byte[] drawSeatKey() {
    return createKey(
        SEAT_RELATION_ID,
        simulation.getRandom().nextInt(eventCount),
        simulation.getRandom().nextInt(SEATS_PER_EVENT));
  }

  private int drawHistoryRow() {
    return simulation.getRandom().nextInt(HISTORY_ROW_COUNT);
  }

  private byte[] drawValue(int sizeBytes) {
    byte[] value = new byte[sizeBytes];
    simulation.getRandom().nextBytes(value);
    return value;
  }

  private static byte[] createHistoryKey(int row) {
    return createKey(HISTORY_RELATION_ID, row, 0);
  }

  private static byte[] createKey(int relationId, int firstColumn, int secondColumn) {
    BinaryWriter key = KeyLayout.startKey(relationId);
    KeyLayout.writeInteger(key, firstColumn);
    KeyLayout.writeInteger(key, secondColumn);
    return key.toByteArray();
  }
}
