package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static io.turnstile.transaction.TestKeys.decodeValue;
import static io.turnstile.transaction.TestKeys.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.Mutation;
import io.turnstile.transaction.TransactionException.Reason;
import io.turnstile.transaction.snapshot.Keys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Every way to lock a row, against every way to change it. */
final class LockValidationTest {
  enum LockForm {
    WAIT,
    NO_WAIT,
    SKIP_LOCKED
  }

  enum Writer {
    SMALL,
    STAGED,
    TRUNCATION,
    REWRITE,
    STAGED_UNDER_TABLE_LOCK,
    SMALL_UNDER_OTHER_TABLE_LOCK,
    STAGED_UNDER_OTHER_TABLE_LOCK,
    FOURTH_ATTEMPT,
    /** Ignores locks, as a writer on release 0.4.0 can. */
    INTERNAL
  }

  private static final int WINDOW_WRITE_COUNT = 256;
  private static final int ROW_COUNT = 200;
  private static final long STATEMENT_ID = 7;
  private static final long FREE = 1;
  private static final long SOLD = 2;
  private static final byte[] SEAT_KEY = createKey(1, 5);
  private static final byte[] OTHER_SEAT_KEY = createKey(1, 1000);
  private static final byte[] ACCOUNT_KEY = createKey(2, 0);
  private static final Duration WAIT_DURATION = Duration.ofSeconds(2);

  private final TestCluster cluster = new TestCluster(1, 3, WINDOW_WRITE_COUNT, StagingTest.LIMITS);

  static List<Arguments> listCases() {
    List<Arguments> cases = new ArrayList<>();
    for (LockForm form : LockForm.values()) {
      for (Writer writer : Writer.values()) {
        cases.add(Arguments.of(form, writer, false));
        cases.add(Arguments.of(form, writer, true));
      }
    }
    return cases;
  }

  @BeforeEach
  void createSeat() {
    cluster.commitPut(0, SEAT_KEY, FREE);
  }

  @ParameterizedTest(name = "form={0} writer={1} isEvicted={2}")
  @MethodSource("listCases")
  void lockReturnsNoValueFromBeforeTheLastWrite(LockForm form, Writer writer, boolean isEvicted) {
    ClientHistory history = createHistory(writer);
    Transaction holder = cluster.beginStrict(2);
    await(startWrite(writer, history));
    evictWritesIf(isEvicted);

    long lastValue = readCommittedSeat();
    assertThat(lastValue).isNotEqualTo(FREE);
    assertThat(lockSeat(holder, form))
        .isEqualTo(
            form == LockForm.SKIP_LOCKED ? OptionalLong.empty() : OptionalLong.of(lastValue));
    await(holder.commit());
  }

  @ParameterizedTest(name = "form={0} writer={1} isEvicted={2}")
  @MethodSource("listCases")
  void writerWaitsOrFailsTheReadOnlyHolder(LockForm form, Writer writer, boolean isEvicted) {
    ClientHistory history = createHistory(writer);
    Transaction holder = cluster.beginStrict(2);
    assertThat(lockSeat(holder, form)).hasValue(FREE);
    CompletableFuture<?> write = startWrite(writer, history);
    cluster.simulation.runFor(WAIT_DURATION);
    evictWritesIf(isEvicted);

    if (writer == Writer.INTERNAL) {
      assertThat(write).isCompleted();
      cluster.assertFails(holder.commit(), Reason.CONFLICT);
    } else {
      assertThat(write).isNotDone();
      await(holder.commit());
      await(write);
    }
    assertThat(readCommittedSeat()).isNotEqualTo(FREE);
  }

  @ParameterizedTest
  @EnumSource(names = {"TRUNCATION", "REWRITE", "STAGED_UNDER_TABLE_LOCK", "FOURTH_ATTEMPT"})
  void earlierHolderWritesItsRowAndLaterLockersQueueBehindTheTableLock(Writer writer) {
    ClientHistory history = createHistory(writer);
    Transaction holder = cluster.beginStrict(2);
    lockSeat(holder, LockForm.WAIT);
    CompletableFuture<?> write = startWrite(writer, history);
    cluster.simulation.runFor(WAIT_DURATION);
    CompletableFuture<?> laterLock = cluster.beginStrict(0).lock(List.of(OTHER_SEAT_KEY), true);
    cluster.simulation.runFor(WAIT_DURATION);
    assertThat(laterLock).isNotDone();

    await(holder.lock(List.of(OTHER_SEAT_KEY), true));
    holder.put(SEAT_KEY, encodeValue(9));
    await(holder.commit());

    await(write);
    await(laterLock);
  }

  @Test
  void readOnlyHolderIgnoresChangesOfRowsThatItHasNotLockedOrHasReleased() {
    Transaction holder = cluster.beginStrict(2);
    holder.get(createKey(2, 0));
    lockSeat(holder, LockForm.WAIT);
    Transaction.Savepoint savepoint = holder.createSavepoint();
    await(holder.lock(List.of(OTHER_SEAT_KEY), true));
    holder.rollbackTo(savepoint);
    cluster.commitPut(0, createKey(2, 0), 1);
    cluster.commitPut(0, OTHER_SEAT_KEY, SOLD);
    evictWritesIf(true);

    await(holder.commit());
  }

  @Test
  void rollbackToASavepointEndsTheWaitOfATableLock() {
    Transaction holder = cluster.beginStrict(2);
    await(holder.lock(List.of(createKey(2, 0)), true));
    Transaction.Savepoint savepoint = holder.createSavepoint();
    lockSeat(holder, LockForm.WAIT);
    CompletableFuture<?> write = startWrite(Writer.REWRITE, createHistory(Writer.REWRITE));
    cluster.simulation.runFor(WAIT_DURATION);
    assertThat(write).isNotDone();

    holder.rollbackTo(savepoint);

    await(write);
  }

  @Test
  void truncationWaitsForAWrittenRowThatIsLockedAgainAfterARollback() {
    Transaction holder = cluster.beginStrict(2);
    await(holder.lockForWrite(List.of(SEAT_KEY)));
    Transaction.Savepoint savepoint = holder.createSavepoint();
    await(holder.lock(List.of(OTHER_SEAT_KEY), true));
    lockSeat(holder, LockForm.WAIT);
    holder.rollbackTo(savepoint);
    lockSeat(holder, LockForm.WAIT);

    CompletableFuture<?> write = startWrite(Writer.TRUNCATION, createHistory(Writer.TRUNCATION));

    cluster.simulation.runFor(WAIT_DURATION);
    assertThat(write).isNotDone();
    await(holder.commit());
    await(write);
  }

  @Test
  void waitingTableLockLetsALockerPassThatAnEarlierHolderAwaits() {
    Transaction holder = cluster.beginStrict(2);
    Transaction locker = cluster.beginStrict(0);
    lockSeat(holder, LockForm.WAIT);
    await(locker.lock(List.of(createKey(2, 0)), true));
    CompletableFuture<?> write = startWrite(Writer.REWRITE, createHistory(Writer.REWRITE));
    cluster.simulation.runFor(WAIT_DURATION);
    CompletableFuture<?> holderLock = holder.lock(List.of(createKey(2, 0)), true);

    await(locker.lock(List.of(OTHER_SEAT_KEY), true));
    await(locker.commit());
    await(holderLock);
    cluster.simulation.runFor(WAIT_DURATION);
    assertThat(write).isNotDone();
    await(holder.commit());
    await(write);
  }

  @Test
  void twoHoldersThatRequestTheirTablesLockDeadlock() {
    Transaction older = cluster.beginStrict(1);
    lockSeat(older, LockForm.WAIT);
    Transaction younger = cluster.beginStrict(2);
    await(younger.lock(List.of(OTHER_SEAT_KEY), true));
    CompletableFuture<?> tableLock = older.lockRelations(Set.of(1L));

    cluster.assertFails(younger.lockRelations(Set.of(1L)), Reason.DEADLOCK);
    younger.close();

    await(tableLock);
  }

  @ParameterizedTest
  @EnumSource(names = {"NO_WAIT", "SKIP_LOCKED"})
  void lockerThatCannotWaitPassesAFourthAttemptAndLosesACycleWithIt(LockForm form) {
    Transaction retry = cluster.beginStrict(1, createHistory(Writer.FOURTH_ATTEMPT));
    retry.startStatement(STATEMENT_ID);
    await(retry.lockLostAccesses());
    Transaction holder = cluster.beginStrict(2);
    assertThat(lockSeat(holder, form)).hasValue(FREE);
    CompletableFuture<?> write = sellRows(retry, 0).thenCompose(_ -> retry.commit());
    cluster.simulation.runFor(WAIT_DURATION);
    assertThat(write).isNotDone();

    holder.put(SEAT_KEY, encodeValue(9));
    cluster.assertFails(holder.commit(), Reason.CONFLICT);

    await(write);
  }

  @Test
  void stagedWriterKeepsItsTableLockWhileALaterWriterHoldsARow() {
    Transaction migration = cluster.beginStrict(1);
    await(migration.lockRelations(Set.of(1L)));
    Transaction later = cluster.beginStrict(2);
    later.get(SEAT_KEY);
    await(later.lockForWrite(List.of(SEAT_KEY)));
    later.put(SEAT_KEY, encodeValue(9));
    CompletableFuture<?> laterCommit = later.commit();

    await(sellRows(migration, 0).thenCompose(_ -> migration.commit()));

    cluster.assertFails(laterCommit, Reason.CONFLICT);
  }

  @ParameterizedTest(name = "locksSecondTable={0}, isAccountLocked={1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void holderOfATableLockWinsACycleThroughAnotherTable(
      boolean locksSecondTable, boolean isAccountLocked) {
    Transaction buyer = cluster.beginStrict(2);
    lockSeat(buyer, LockForm.WAIT);
    Transaction migration = cluster.beginStrict(1);
    await(migration.lockRelations(Set.of(2L)));
    migration.get(ACCOUNT_KEY);
    migration.put(SEAT_KEY, encodeValue(SOLD));
    CompletableFuture<?> migrationCommit =
        locksSecondTable
            ? migration
                .lockRelations(Set.of(1L))
                .thenComposeAsync(_ -> migration.commit(), cluster.loop)
            : migration.commit();
    cluster.simulation.runFor(WAIT_DURATION);
    assertThat(migrationCommit).isNotDone();

    buyer.put(ACCOUNT_KEY, encodeValue(9));
    cluster.assertFails(
        isAccountLocked ? buyer.lock(List.of(ACCOUNT_KEY), true) : buyer.commit(), Reason.DEADLOCK);
    buyer.close();

    await(migrationCommit);
    assertThat(readCommittedSeat()).isEqualTo(SOLD);
  }

  @Test
  void waitingTableLockIsNotLostAfterRepeatedCycles() {
    Transaction migration = cluster.beginStrict(1);
    List<Transaction> holders = new ArrayList<>();
    for (int row = 0; row < 6; row++) {
      holders.add(cluster.beginStrict(2));
      await(holders.getLast().lock(List.of(createKey(1, 100 + row)), true));
    }
    CompletableFuture<?> tableLock = migration.lockRelations(Set.of(1L));
    for (Transaction holder : holders) {
      Transaction locker = cluster.beginStrict(0);
      await(locker.lock(List.of(ACCOUNT_KEY), true));
      CompletableFuture<?> seatLock = locker.lock(List.of(SEAT_KEY), true);
      cluster.simulation.runFor(WAIT_DURATION);
      CompletableFuture<?> accountLock = holder.lock(List.of(ACCOUNT_KEY), true);
      await(seatLock.handle((_, _) -> true));
      locker.close();
      await(accountLock);
      holder.close();
    }
    await(tableLock);

    cluster.assertFails(
        cluster.beginStrict(2).lock(List.of(SEAT_KEY), false), Reason.LOCK_NOT_AVAILABLE);
  }

  /** Runs a locking statement as SQL does, and returns the seat's value unless it was skipped. */
  private OptionalLong lockSeat(Transaction holder, LockForm form) {
    if (form == LockForm.SKIP_LOCKED) {
      try (PinnedView view = holder.pinSnapshot()) {
        long value = decodeValue(view.get(SEAT_KEY));
        boolean isLocked =
            !await(view.lockAvailable(List.of(SEAT_KEY), 1)).lockedIndexes().isEmpty();
        return isLocked && view.trackKey(SEAT_KEY) ? OptionalLong.of(value) : OptionalLong.empty();
      }
    }
    while (true) {
      Transaction.Savepoint start = holder.createSavepoint();
      long value = decodeValue(holder.get(SEAT_KEY));
      if (await(holder.lock(List.of(SEAT_KEY), form == LockForm.WAIT))) {
        return OptionalLong.of(value);
      }
      await(holder.restartFrom(start));
    }
  }

  /** For a fourth attempt, loses three conflicts with too many writes to list. */
  private ClientHistory createHistory(Writer writer) {
    var history = ClientHistory.create(_ -> true);
    for (int attempt = 1; writer == Writer.FOURTH_ATTEMPT && attempt <= 3; attempt++) {
      try (Transaction loser = cluster.beginStrict(1, history)) {
        loser.startStatement(STATEMENT_ID);
        loser.get(OTHER_SEAT_KEY);
        cluster.commitPut(0, OTHER_SEAT_KEY, attempt);
        cluster.assertFails(sellRows(loser, 0).thenCompose(_ -> loser.commit()), Reason.CONFLICT);
      }
    }
    cluster.simulation.runFor(WAIT_DURATION);
    return history;
  }

  private CompletableFuture<?> startWrite(Writer writer, ClientHistory history) {
    if (writer == Writer.INTERNAL) {
      var sale = new Mutation(Mutation.Kind.PUT, SEAT_KEY, encodeValue(SOLD));
      return cluster
          .nodes
          .get(1)
          .origin
          .getSystemCommits()
          .commit(0, plan -> plan.addStoredWrite(sale));
    }
    Transaction transaction = cluster.beginStrict(1, history);
    transaction.startStatement(STATEMENT_ID);
    CompletableFuture<Void> tableLock =
        switch (writer) {
          case REWRITE, STAGED_UNDER_TABLE_LOCK -> transaction.lockRelations(Set.of(1L));
          case SMALL_UNDER_OTHER_TABLE_LOCK, STAGED_UNDER_OTHER_TABLE_LOCK ->
              transaction.lockRelations(Set.of(2L));
          default -> transaction.lockLostAccesses();
        };
    return tableLock
        .thenComposeAsync(
            _ -> {
              switch (writer) {
                case TRUNCATION, REWRITE -> transaction.deleteRange(Keys.getRelationRange(1));
                case SMALL, SMALL_UNDER_OTHER_TABLE_LOCK ->
                    transaction.put(SEAT_KEY, encodeValue(SOLD));
                default -> {
                  return sellRows(transaction, 0);
                }
              }
              return CompletableFuture.completedFuture(null);
            },
            cluster.loop)
        .thenComposeAsync(_ -> transaction.commit(), cluster.loop);
  }

  private CompletableFuture<Void> sellRows(Transaction transaction, int row) {
    if (row == ROW_COUNT) {
      return CompletableFuture.completedFuture(null);
    }
    transaction.put(createKey(1, row), encodeValue(SOLD));
    return transaction
        .stageWritesIfNeeded()
        .thenComposeAsync(_ -> sellRows(transaction, row + 1), cluster.loop);
  }

  private void evictWritesIf(boolean isEvicted) {
    for (int i = 0; isEvicted && i < WINDOW_WRITE_COUNT / 16 + 1; i++) {
      int batchIndex = i;
      await(
          cluster.runWithRetries(
              0,
              transaction -> {
                for (int row = 0; row < 16; row++) {
                  transaction.put(createKey(3, batchIndex, row), encodeValue(1));
                }
              }));
    }
  }

  private long readCommittedSeat() {
    try (Transaction reader = cluster.beginStrict(0)) {
      return decodeValue(reader.get(SEAT_KEY));
    }
  }

  private <T> T await(CompletableFuture<T> future) {
    return cluster.simulation.await(future);
  }
}
