package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.KeyLayout;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Codec;
import io.turnstile.sql.advisory.LeaseMonitor;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.transaction.TransactionException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two sessions on different nodes. */
final class AdvisoryLockTest {
  /** The values of release 0.3.0. A leading {@code true} is encoded like their format version. */
  record StoredHolders(boolean isVersion1, List<StoredHolder> holders) {}

  record StoredHolder(UUID leaseId, boolean isShared) {}

  record StoredLease(boolean isVersion1, long expiryEpochMillis, boolean hasAwaitedLock) {}

  @AutoClose private final TestDatabase database = new TestDatabase();
  private final TestTransactionManager transactionManager = database.getTransactionManager();
  private final AtomicReference<Duration> clockOffset = new AtomicReference<>(Duration.ZERO);
  private final AtomicReference<Duration> holderClockOffset = new AtomicReference<>(Duration.ZERO);
  private final LeaseMonitor otherMonitor = createMonitor(clockOffset);
  private final TestSession holder = new TestSession(database, createMonitor(holderClockOffset));
  private final TestSession other =
      new TestSession(new TestDatabase(transactionManager), otherMonitor);

  private LeaseMonitor createMonitor(AtomicReference<Duration> offset) {
    return new LeaseMonitor(transactionManager, () -> offset.get().toNanos());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "BEGIN; INSERT INTO claims VALUES (1);"})
  void unlockedLocksDoNotCountTowardTheLimit(String prefix) {
    holder.execute("CREATE TABLE claims (id int)");
    String query =
        "SELECT pg_advisory_lock(g), pg_advisory_unlock(g) FROM generate_series(1, 1100) g; COMMIT";
    long usedBytes = database.getMemoryPool().getBudget().getUsedBytes();
    assertThat(holder.execute(prefix + query).sqlState()).isEmpty();
    assertThat(other.execute("SELECT pg_try_advisory_lock(1100)").formatRows()).isEqualTo("t");
    assertThat(database.getMemoryPool().getBudget().getUsedBytes()).isEqualTo(usedBytes);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2000})
  void heldLocksCountTowardTheLimit(int key) {
    holder.execute(
        "BEGIN; CREATE TABLE claims (id int); SELECT pg_advisory_lock(0), pg_advisory_unlock(0)");
    assertThat(
            holder
                .execute(
                    "SELECT pg_advisory_xact_lock(g) FROM generate_series(1, 1000) g; SELECT pg_advisory_lock(1)")
                .sqlState())
        .isEmpty();
    assertThat(holder.execute("SELECT pg_advisory_lock(" + key + ")").sqlState())
        .isEqualTo("54000");
  }

  @Test
  void unlockedLocksOfOneStatementHaveNoLimit() {
    String sqlState =
        holder
            .execute(
                "SELECT pg_advisory_lock(g), pg_advisory_unlock(g) FROM generate_series(1, 20001) g")
            .sqlState();

    assertThat(other.execute("SELECT pg_try_advisory_lock(1)").formatRows()).isEqualTo("t");
    assertThat(sqlState).isEmpty();
  }

  /** Lets {@code duration} pass on the other node, which has seen the present leases. */
  private void advanceOtherClock(Duration duration) {
    otherMonitor.scanLeases();
    clockOffset.set(clockOffset.get().plus(duration));
  }

  /** Repeats if the holder's background thread renews its lease in between. */
  private void takeOverLock(String query) {
    for (int attempt = 0; attempt < 3; attempt++) {
      advanceOtherClock(Duration.ofSeconds(30));
      if (other.execute(query).formatRows().equals("t")) {
        return;
      }
    }
    throw new AssertionError("the lease was not revoked by query=" + query);
  }

  private void waitUntilAvailable(String arguments) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(2).toNanos();
    while (!isAvailable(arguments) || transactionManager.openTransactionCount.get() > 0) {
      assertThat(deadlineNanos - System.nanoTime()).as("lock %s is free", arguments).isPositive();
      Thread.sleep(50);
    }
  }

  /** Fails this thread's next commit that has writes. */
  private void failNextCommit(TransactionException.Reason reason) {
    var failingThread = new AtomicReference<>(Thread.currentThread());
    transactionManager.setCommitListener(
        () -> {
          if (failingThread.compareAndSet(Thread.currentThread(), null)) {
            throw new TransactionException(reason, "injected failure");
          }
        });
  }

  @AfterEach
  void checkThatNothingRemainsOpen() {
    holder.close();
    other.close();
    assertThat(transactionManager.openTransactionCount).hasValue(0);
  }

  private boolean isAvailable(String arguments) {
    return other
        .execute("SELECT pg_try_advisory_xact_lock(" + arguments + ")")
        .formatRows()
        .equals("t");
  }

  @Test
  void sessionLockLastsUntilItsLastUnlockOrTheSessionsEnd() {
    long keyCount = transactionManager.countStoredKeys();
    holder.execute(
        "BEGIN; SELECT pg_advisory_lock(1), pg_advisory_lock(1), pg_advisory_lock(2); ROLLBACK");
    assertThat(isAvailable("0, 1")).isTrue();
    holder.execute("SELECT pg_advisory_unlock(1)");
    assertThat(isAvailable("1")).isFalse();
    holder.execute("BEGIN; SELECT pg_advisory_unlock(1)");
    assertThat(isAvailable("1")).isTrue();
    assertThat(isAvailable("2")).isFalse();
    holder.close();
    assertThat(isAvailable("2")).isTrue();
    assertThat(transactionManager.countStoredKeys()).isEqualTo(keyCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "ROLLBACK", "SELECT 1 / 0"})
  void transactionLockEndsWithItsTransaction(String ending) {
    holder.execute("BEGIN; SELECT pg_advisory_xact_lock(1)");
    assertThat(isAvailable("1")).isFalse();
    holder.execute(ending);
    assertThat(isAvailable("1")).isTrue();
  }

  @Test
  void rollbackToASavepointReleasesOnlyTheLaterLocks() {
    holder.execute(
        "BEGIN; SELECT pg_advisory_xact_lock(1); SAVEPOINT s; SELECT pg_advisory_xact_lock(2); ROLLBACK TO s");
    assertThat(List.of(isAvailable("1"), isAvailable("2"))).containsExactly(false, true);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT id FROM seats FOR UPDATE | true
          SELECT id FROM seats FOR UPDATE SKIP LOCKED | true
          SELECT nextval('seats_id_seq') | true
          SELECT setval('seats_id_seq', 9) FROM seats FOR UPDATE | false
          WITH d AS (DELETE FROM seats) SELECT 1 | false
          INSERT INTO seats DEFAULT VALUES | false
          CREATE TABLE shows (id int) | false
          """)
  void onlyAWriteDelaysTheRelease(String statement, boolean isReleaseExpected) {
    holder.execute("CREATE TABLE seats (id serial PRIMARY KEY); INSERT INTO seats DEFAULT VALUES");
    holder.execute(
        "BEGIN; SELECT pg_advisory_lock(1); SAVEPOINT s; SELECT pg_advisory_xact_lock(2)");
    assertThat(holder.execute(statement).sqlState()).isEmpty();
    holder.execute("SELECT pg_advisory_unlock(1)");
    assertThat(isAvailable("1")).isEqualTo(isReleaseExpected);
    holder.execute("ROLLBACK TO s");
    assertThat(isAvailable("2")).isTrue();
  }

  @Test
  void errorInASavepointReleasesTheLaterLocks() {
    holder.execute("BEGIN; SAVEPOINT a; SELECT pg_advisory_xact_lock(1)");
    holder.execute("SAVEPOINT b; SELECT pg_advisory_xact_lock(2), pg_advisory_lock(3)");
    assertThat(holder.execute("SELECT 1 / 0").sqlState()).isNotEmpty();
    assertThat(List.of(isAvailable("1"), isAvailable("2"), isAvailable("3")))
        .containsExactly(false, true, false);
    holder.execute("ROLLBACK TO b; SELECT pg_advisory_xact_lock(2)");
    assertThat(List.of(isAvailable("1"), isAvailable("2"))).containsExactly(false, false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1 / 0", "ROLLBACK TO s"})
  void failedSavepointKeepsAnUnlockedLockThatGuardsAnEarlierWrite(String statement) {
    holder.execute("CREATE TABLE seats (id int)");
    holder.execute("BEGIN; SELECT pg_advisory_lock(1); INSERT INTO seats VALUES (1)");
    holder.execute("SELECT pg_advisory_unlock(1); SAVEPOINT s; SELECT pg_advisory_xact_lock(1)");
    holder.execute(statement);
    assertThat(isAvailable("1")).isFalse();
  }

  @Test
  void sharedLocksExcludeOnlyExclusiveOnes() {
    holder.execute("SELECT pg_advisory_lock_shared(1)");
    assertThat(
            other
                .execute("SELECT pg_try_advisory_lock_shared(1), pg_try_advisory_lock(1)")
                .formatRows())
        .isEqualTo("t,f");
  }

  @Test
  void nextHolderSeesWhatThePreviousOneCommitted() {
    holder.execute("CREATE TABLE versions (version int); SELECT pg_advisory_lock(1)");
    assertThat(other.execute("BEGIN; SELECT pg_try_advisory_xact_lock(1)").sqlState()).isEmpty();
    CompletableFuture<Outcome> wait =
        CompletableFuture.supplyAsync(() -> other.execute("SELECT pg_advisory_xact_lock(1)"));
    holder.execute("INSERT INTO versions VALUES (1); SELECT pg_advisory_unlock(1)");
    assertThat(wait.join().sqlState()).isEmpty();
    assertThat(other.execute("TABLE versions").formatRows()).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_advisory_lock", "pg_try_advisory_lock"})
  void callThatFailsWithAConflictHoldsNoLock(String function) {
    other.execute("CREATE TABLE versions (version int)");
    holder.execute("BEGIN; TABLE versions");
    other.execute("INSERT INTO versions VALUES (1)");
    assertThatThrownBy(() -> holder.execute("SELECT " + function + "(1)"))
        .isInstanceOf(TransactionException.class);
    holder.execute("ROLLBACK");
    assertThat(isAvailable("1")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT pg_advisory_lock(1)",
        "SELECT pg_try_advisory_lock(1)",
        "SELECT pg_advisory_lock(1) FROM generate_series(1, 3)",
        "BEGIN; SELECT pg_advisory_lock(1)"
      })
  void callThatIsCanceledDuringItsGrantHoldsTheLockOnlyIfItSucceeds(String query) {
    var canceledThread = new AtomicReference<>(Thread.currentThread());
    transactionManager.setCommitListener(
        () -> {
          if (canceledThread.compareAndSet(Thread.currentThread(), null)) {
            holder.cancelStatement();
          }
        });

    String state = holder.execute(query).sqlState();
    holder.execute("ROLLBACK");

    assertThat(canceledThread).hasNullValue();
    assertThat(state).isEqualTo(isAvailable("1") ? "57014" : "");
  }

  @Test
  void cursorThatTakesALockMovesTheSnapshot() {
    holder.execute("CREATE TABLE versions (version int)");
    other.execute("BEGIN; SELECT 1");
    holder.execute("INSERT INTO versions VALUES (1)");
    other.execute("DECLARE c CURSOR FOR SELECT pg_advisory_xact_lock(1); FETCH c");
    assertThat(other.execute("TABLE versions").formatRows()).isEqualTo("1");
  }

  @Test
  void waitEndsAtTheLockTimeout() {
    holder.execute("SELECT pg_advisory_lock(1)");
    assertThat(other.execute("SET lock_timeout = 20; SELECT pg_advisory_lock(1)").sqlState())
        .isEqualTo("55P03");
  }

  @Test
  void oneSessionOfADeadlockFails() {
    holder.execute("BEGIN; SELECT pg_advisory_xact_lock(1)");
    other.execute("BEGIN; SELECT pg_advisory_xact_lock(2)");
    CompletableFuture<Outcome> wait =
        CompletableFuture.supplyAsync(() -> other.execute("SELECT pg_advisory_xact_lock(1)"));
    String state = holder.execute("SELECT pg_advisory_xact_lock(2)").sqlState();
    assertThat(List.of(state, wait.join().sqlState())).containsExactlyInAnyOrder("", "40P01");
  }

  @Test
  void holderWhoseLeaseWasRevokedCommitsNothing() {
    holder.execute("CREATE TABLE versions (version int); SELECT pg_advisory_lock(1)");
    holder.execute("BEGIN; INSERT INTO versions VALUES (1)");
    takeOverLock("SELECT pg_try_advisory_xact_lock(1)");
    assertThat(holder.execute("COMMIT").sqlState()).isEqualTo("08006");
    assertThat(holder.execute("SELECT 1").sqlState()).isEqualTo("08006");
    assertThat(other.execute("TABLE versions").rows()).isEmpty();
  }

  @Test
  void readerWhoseTransactionLockWasRevokedDoesNotCommit() {
    holder.execute("BEGIN; SELECT pg_advisory_xact_lock(1)");
    takeOverLock("SELECT pg_try_advisory_xact_lock(1)");
    assertThat(holder.execute("COMMIT").sqlState()).isEqualTo("08006");
  }

  @Test
  void newLockDoesNotHideTheRevocationOfAnUnlockedLockThatGuardsAWrite() {
    holder.execute("CREATE TABLE versions (version int); SELECT pg_advisory_lock(1)");
    holder.execute("BEGIN; INSERT INTO versions VALUES (1); SELECT pg_advisory_unlock(1)");
    takeOverLock("SELECT pg_try_advisory_lock(1)");
    assertThat(holder.execute("SAVEPOINT s; SELECT pg_advisory_lock(2)").sqlState())
        .isEqualTo("08006");
    assertThat(holder.execute("ROLLBACK TO s; SELECT pg_advisory_lock(2); COMMIT").sqlState())
        .isEqualTo("08006");
    assertThat(other.execute("TABLE versions").rows()).isEmpty();
  }

  @Test
  void holderThatWasPausedPastItsLeaseIsNotToldThatItHoldsTheLock() {
    holder.execute("SELECT pg_advisory_lock(1)");
    takeOverLock("SELECT pg_try_advisory_lock(1)");
    holderClockOffset.set(Duration.ofMinutes(1));
    assertThat(holder.execute("SELECT pg_try_advisory_lock(1)").sqlState()).isEqualTo("08006");
  }

  @Test
  void revocationDuringTheHoldersCommitMakesItConflict() {
    holder.execute("CREATE TABLE versions (version int PRIMARY KEY); SELECT pg_advisory_lock(1)");
    transactionManager.setCommitListener(
        () -> {
          if (clockOffset.get().isZero()) {
            takeOverLock("SELECT pg_try_advisory_xact_lock(1)");
          }
        });
    assertThatThrownBy(() -> holder.execute("INSERT INTO versions VALUES (1)"))
        .isInstanceOf(TransactionException.class);
    assertThat(other.execute("TABLE versions").rows()).isEmpty();
  }

  @Test
  void onlineIndexBuildReportsItsTrueOutcomeWheneverTheLeaseIsRevoked() {
    other.execute(
        "CREATE TABLE orders (id int PRIMARY KEY, code int); INSERT INTO orders VALUES (1, 1)");
    var remainingCommitCount = new AtomicInteger();
    var isPublishedAtRevocation = new AtomicBoolean();
    String query = "SELECT count(*) FROM pg_index WHERE indisvalid AND NOT indisprimary";
    transactionManager.setCommitListener(
        () -> {
          if (remainingCommitCount.decrementAndGet() == 0) {
            takeOverLock("SELECT pg_try_advisory_xact_lock(1)");
            isPublishedAtRevocation.set(other.execute(query).formatRows().equals("1"));
          }
        });
    int commitCount = 0;
    do {
      try (var builder = new TestSession(database)) {
        builder.execute("SELECT pg_advisory_lock(1)");
        isPublishedAtRevocation.set(true);
        remainingCommitCount.set(++commitCount);
        String state = builder.execute("CREATE UNIQUE INDEX ON orders (code)").sqlState();
        remainingCommitCount.set(0);
        assertThat(List.of(state, other.execute(query).formatRows()))
            .as("commitCount=%d", commitCount)
            .isEqualTo(isPublishedAtRevocation.get() ? List.of("", "1") : List.of("08006", "0"));
      }
    } while (!isPublishedAtRevocation.get());
    assertThat(commitCount).isGreaterThan(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {-3600, 3600})
  void leaseLastsItsDurationWhateverTheClocksDifferBy(int offsetSeconds) {
    clockOffset.set(Duration.ofSeconds(offsetSeconds));
    holder.execute("SELECT pg_advisory_lock(1)");
    assertThat(isAvailable("1")).isFalse();
    advanceOtherClock(Duration.ofSeconds(28));
    assertThat(isAvailable("1")).isFalse();
    holder.execute("SELECT pg_advisory_lock(2)");
    advanceOtherClock(Duration.ofSeconds(28));
    assertThat(isAvailable("1")).isFalse();
    takeOverLock("SELECT pg_try_advisory_lock(1)");
  }

  /** Release 0.3.0 stored the expiry by the holder's wall clock. */
  @ParameterizedTest
  @ValueSource(longs = {0, 9_000_000_000_000L})
  void storedExpiryOfAnEarlierReleaseIsIgnored(long expiryEpochMillis) {
    var leaseId = new UUID(-1, 2);
    BinaryWriter lockKey = KeyLayout.startKey(3);
    KeyLayout.writeInteger(lockKey, 0);
    KeyLayout.writeInteger(lockKey, 1);
    BinaryWriter leaseKey = KeyLayout.startKey(3);
    KeyLayout.writeInteger(leaseKey, 2);
    KeyLayout.writeUuid(leaseKey, leaseId);
    byte[] holders =
        Codec.derive(StoredHolders.class)
            .encode(new StoredHolders(true, List.of(new StoredHolder(leaseId, false))));
    byte[] lease =
        Codec.derive(StoredLease.class).encode(new StoredLease(true, expiryEpochMillis, false));
    InternalTransactions.run(
        transactionManager,
        transaction -> {
          transaction.put(lockKey.toByteArray(), holders);
          transaction.put(leaseKey.toByteArray(), lease);
          return true;
        });
    advanceOtherClock(Duration.ofSeconds(28));
    assertThat(isAvailable("1")).isFalse();
    advanceOtherClock(Duration.ofSeconds(1));
    assertThat(isAvailable("1")).isTrue();
  }

  @Test
  void failedRequestKeepsTheOtherLocks() {
    holder.execute("SELECT pg_advisory_lock(1)");
    failNextCommit(TransactionException.Reason.OUTCOME_UNKNOWN);
    assertThatThrownBy(() -> holder.execute("SELECT pg_try_advisory_lock(2)"))
        .isInstanceOf(TransactionException.class);
    assertThat(holder.execute("SELECT pg_try_advisory_lock(2)").formatRows()).isEqualTo("t");
    renewHoldersLease();
    assertThat(List.of(isAvailable("1"), isAvailable("2"))).containsExactly(false, false);
  }

  @Test
  void failedReleaseKeepsTheOtherLocksAndIsRepeated() throws InterruptedException {
    holder.execute("SELECT pg_advisory_lock(1), pg_advisory_lock(2)");
    failNextCommit(TransactionException.Reason.NOT_SERVING);
    holder.execute("SELECT pg_advisory_unlock(2)");
    renewHoldersLease();
    assertThat(List.of(isAvailable("1"), isAvailable("2"))).containsExactly(false, true);
    failNextCommit(TransactionException.Reason.NOT_SERVING);
    holder.execute("SELECT pg_advisory_unlock(1)");
    waitUntilAvailable("1");
  }

  private void renewHoldersLease() {
    holderClockOffset.set(holderClockOffset.get().plusMinutes(1));
    assertThat(holder.execute("SELECT 1").sqlState()).isEmpty();
  }

  @Test
  void leaseThatExpiredDuringAnOutageIsNotRevokedBeforeItsHolderCanRenewIt() {
    holder.execute("SELECT pg_advisory_lock(1)");
    advanceOtherClock(Duration.ofSeconds(35));
    holderClockOffset.set(Duration.ofSeconds(35));
    transactionManager.connectedDuration = Duration.ofSeconds(1);
    assertThat(isAvailable("1")).isFalse();
    assertThat(holder.execute("SELECT 1").sqlState()).isEmpty();
    transactionManager.connectedDuration = Duration.ofSeconds(20);
    assertThat(isAvailable("1")).isFalse();
  }
}
