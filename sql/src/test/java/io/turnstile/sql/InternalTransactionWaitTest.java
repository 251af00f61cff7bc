package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.sql.advisory.LeaseMonitor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session's wait for an internal transaction ends, although no deadlock detection sees it. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class InternalTransactionWaitTest {
  @AutoClose private final TestDatabase database = new TestDatabase();
  private final TestTransactionManager manager = database.getTransactionManager();
  private final AtomicLong nowNanos = new AtomicLong();
  private final TestSession session =
      new TestSession(database, new LeaseMonitor(manager, nowNanos::get));
  private final TestSession other = new TestSession(database, new LeaseMonitor(manager, () -> 0));

  @AfterEach
  void closeSessions() {
    manager.areAllReadsProtected = false;
    manager.setCommitListener(() -> {});
    session.close();
    other.close();
  }

  @Test
  void advisoryLockStopsWaitingForAProtectedRead() {
    manager.areAllReadsProtected = true;
    assertThat(session.execute("BEGIN; SELECT pg_advisory_lock(1)").sqlState()).isEmpty();
    assertThat(session.execute("SELECT pg_advisory_unlock(1)").formatRows()).isEqualTo("t");
    manager.areAllReadsProtected = false;
    assertThat(other.execute("SELECT pg_try_advisory_lock(1)").formatRows()).isEqualTo("t");
  }

  /** The protector can be waiting for the advisory lock. */
  @Test
  void onlineChangeUnderAnAdvisoryLockStopsWaitingForAProtectedRead() {
    session.execute("CREATE TABLE seats (id int); SELECT pg_advisory_lock(1)");
    manager.areAllReadsProtected = true;
    assertThat(session.execute("CREATE INDEX ON seats (id)").sqlState()).isEmpty();
  }

  @Test
  void removalOfAFailedOnlineChangeStopsWaitingForAProtectedRead() {
    session.execute("CREATE TABLE seats (id int); INSERT INTO seats VALUES (0)");
    var commitCount = new AtomicInteger();
    manager.setCommitListener(
        () -> manager.areAllReadsProtected = commitCount.incrementAndGet() > 1);
    assertThat(session.execute("ALTER TABLE seats ADD CHECK (id > 0)").sqlState())
        .isEqualTo("23514");
    assertThat(session.execute("SELECT conname FROM pg_constraint").rows()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT pg_sleep(600)", "SELECT pg_advisory_lock(2)"})
  void statementTimesOutInAnOutageAndItsLockIsReleasedLater(String query) {
    session.execute("BEGIN; SELECT pg_advisory_xact_lock(1); SET LOCAL statement_timeout = 200");
    manager.disconnectedThread.set(Thread.currentThread());
    assertThat(session.execute(query).sqlState()).isEqualTo("57014");
    manager.disconnectedThread.set(null);
    assertThat(other.execute("SELECT pg_advisory_lock(1), pg_advisory_lock(2)").sqlState())
        .isEmpty();
  }

  @Test
  void onlineChangeTimesOutInAnOutageAndIsRemovedLater() throws InterruptedException {
    session.execute("CREATE TABLE seats (id int); SET statement_timeout = 1000");
    var outageEnd = new CompletableFuture<Boolean>();
    manager.setCommitListener(() -> manager.outageEnd = outageEnd);
    assertThat(session.execute("ALTER TABLE seats ADD CHECK (id > 0)").sqlState())
        .isEqualTo("57014");
    outageEnd.complete(true);
    while (!other.execute("SELECT conname FROM pg_constraint").rows().isEmpty()) {
      Thread.sleep(10);
    }
    assertThat(other.execute("INSERT INTO seats VALUES (0)").sqlState()).isEmpty();
  }

  @Test
  void renewalBeforeAStatementTimesOutInAnOutage() {
    session.execute("SELECT pg_advisory_lock(1); SET statement_timeout = 200");
    manager.disconnectedThread.set(Thread.currentThread());
    nowNanos.set(Duration.ofMinutes(1).toNanos());
    assertThat(session.execute("SELECT 1").sqlState()).isEqualTo("57014");
    manager.disconnectedThread.set(null);
    assertThat(other.execute("SELECT pg_try_advisory_lock(1)").formatRows()).isEqualTo("f");
  }

  @Test
  void errorOnADisconnectedNodeDoesNotWaitForTheRelease() {
    session.execute("BEGIN; SELECT pg_advisory_xact_lock(1)");
    manager.disconnectedThread.set(Thread.currentThread());
    manager.connectedDuration = Duration.ZERO;
    assertThat(session.execute("SELECT 1 / 0").sqlState()).isEqualTo("22012");
  }
}
