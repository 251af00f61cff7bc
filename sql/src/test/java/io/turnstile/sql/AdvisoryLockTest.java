package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.transaction.TransactionException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two sessions on different nodes. */
final class AdvisoryLockTest {
  private final TestDatabase database = new TestDatabase();
  private final InMemoryTransactionManager transactionManager = database.getTransactionManager();
  private final AtomicReference<Duration> clockOffset = new AtomicReference<>(Duration.ZERO);
  private final AtomicReference<Duration> holderClockOffset = new AtomicReference<>(Duration.ZERO);
  private final TestSession holder =
      new TestSession(database, () -> Instant.now().plus(holderClockOffset.get()));
  private final TestSession other =
      new TestSession(
          new TestDatabase(transactionManager), () -> Instant.now().plus(clockOffset.get()));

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
    clockOffset.set(Duration.ofMinutes(1));
    assertThat(isAvailable("1")).isTrue();
    assertThat(holder.execute("COMMIT").sqlState()).isEqualTo("08006");
    assertThat(holder.execute("SELECT 1").sqlState()).isEqualTo("08006");
    assertThat(other.execute("TABLE versions").rows()).isEmpty();
  }

  @Test
  void holderThatWasPausedPastItsLeaseIsNotToldThatItHoldsTheLock() {
    holder.execute("SELECT pg_advisory_lock(1)");
    clockOffset.set(Duration.ofMinutes(1));
    assertThat(other.execute("SELECT pg_try_advisory_lock(1)").formatRows()).isEqualTo("t");
    holderClockOffset.set(Duration.ofMinutes(1));
    assertThat(holder.execute("SELECT pg_try_advisory_lock(1)").sqlState()).isEqualTo("08006");
  }

  @Test
  void revocationDuringTheHoldersCommitMakesItConflict() {
    holder.execute("CREATE TABLE versions (version int PRIMARY KEY); SELECT pg_advisory_lock(1)");
    transactionManager.setCommitListener(
        () -> {
          if (clockOffset.getAndSet(Duration.ofMinutes(1)).isZero()) {
            assertThat(isAvailable("1")).isTrue();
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
            clockOffset.set(Duration.ofMinutes(1));
            assertThat(isAvailable("1")).isTrue();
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

  @Test
  void leaseThatExpiredDuringAnOutageIsNotRevokedBeforeItsHolderCanRenewIt() {
    holder.execute("SELECT pg_advisory_lock(1)");
    clockOffset.set(Duration.ofSeconds(35));
    holderClockOffset.set(Duration.ofSeconds(35));
    transactionManager.connectedDuration = Duration.ofSeconds(1);
    assertThat(isAvailable("1")).isFalse();
    assertThat(holder.execute("SELECT 1").sqlState()).isEmpty();
    transactionManager.connectedDuration = Duration.ofSeconds(20);
    assertThat(isAvailable("1")).isFalse();
  }
}
