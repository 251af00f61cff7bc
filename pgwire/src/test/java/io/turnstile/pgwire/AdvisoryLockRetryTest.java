package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.transaction.TransactionException;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a transaction that the node can retry releases its advisory locks. */
@Timeout(60)
final class AdvisoryLockRetryTest extends ServerTestBase {
  private static final String INCREMENT = "UPDATE items SET total = total + 1 RETURNING total";

  private WireClient other;

  @BeforeEach
  void connectOtherClient() throws IOException {
    other = connect();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; SELECT set_config('a.b', '1', true); SELECT pg_advisory_xact_lock(1)",
        "BEGIN; SELECT pg_advisory_xact_lock(2); SELECT pg_advisory_xact_lock(1)",
        "BEGIN; SELECT pg_advisory_lock(1); SELECT pg_advisory_unlock(1)",
        "SELECT pg_advisory_lock(1); SELECT pg_advisory_unlock(1)"
      })
  void conflictsAreRetried(String prefix) throws IOException {
    client.query("SELECT pg_advisory_lock(3)");
    failLockRequests(2);
    assertThat(
            client.query(
                prefix + "; SELECT FROM items FOR UPDATE SKIP LOCKED; " + INCREMENT + "; COMMIT"))
        .contains("D:11")
        .endsWith("C:COMMIT Z:I");
    assertThat(isAvailable(1)).isTrue();
  }

  @Test
  void retryReleasesTheLockThatOnlyAnEarlierAttemptTook() throws IOException {
    client.query("CREATE SEQUENCE keys");
    failLockRequests(1);
    assertThat(
            client.query(
                "BEGIN; SELECT pg_advisory_xact_lock(nextval('keys')); SELECT FROM items FOR UPDATE SKIP LOCKED"))
        .endsWith("Z:T");
    assertThat(isAvailable(1)).isTrue();
    assertThat(isAvailable(2)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"BEGIN; ", ""})
  void statementsThatAReleasedLockGuardedAreNotRepeated(String prefix) throws IOException {
    client.query("SELECT pg_advisory_lock(1)");
    failLockRequests(1);
    assertThat(
            client.query(
                prefix
                    + "TABLE items; SELECT pg_advisory_unlock(1); SELECT FROM items FOR UPDATE SKIP LOCKED"))
        .contains("E:40001");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", INCREMENT})
  void unlockInAQueryStringPrecedesALaterWait(String lastStatement) throws IOException {
    client.query("SELECT pg_advisory_lock(1)");
    other.query("SELECT pg_advisory_lock(2)");
    client
        .addMessage(
            'Q', "SELECT pg_advisory_unlock(1); SELECT pg_advisory_lock(2); " + lastStatement)
        .send();
    assertThat(other.query("SELECT pg_advisory_lock(1)")).endsWith("C:SELECT 1 Z:I");
    other.query("SELECT pg_advisory_unlock_all()");
    assertThat(client.readUntil('Z')).doesNotContain("E:");
  }

  @Test
  void unlockInAQueryStringPrecedesALaterRead() throws IOException {
    client.query("SELECT pg_advisory_lock(1)");
    client.addMessage('Q', "SELECT pg_advisory_unlock(1); SELECT pg_sleep(600)").send();
    String result = other.query("SET lock_timeout = '20s'; SELECT pg_advisory_lock(1)");
    other.query(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()");
    assertThat(result).endsWith("C:SELECT 1 Z:I");
  }

  @Test
  void unlockInAQueryStringPrecedesALaterWaitForARow() throws Exception {
    client.query("SELECT pg_advisory_lock(1)");
    other.query("BEGIN; SELECT FROM items FOR UPDATE");
    long requestCount = replica.getLockRequestCount();
    client.addMessage('Q', "SELECT pg_advisory_unlock(1); SELECT FROM items FOR UPDATE").send();
    waitUntil("the client requests the row", () -> replica.getLockRequestCount() > requestCount);
    boolean isReleased = isAvailable(1);
    other.query("ROLLBACK");
    assertThat(client.readUntil('Z')).doesNotContain("E:");
    assertThat(isReleased).isTrue();
  }

  /** Row locks from the first attempt could deadlock with the advisory lock's new holder. */
  @Test
  void retryHoldsNoRowLockWhileItWaitsForALockThatItUnlocked() throws Exception {
    var firstAttempt = new CompletableFuture<Void>();
    replica.setLockListener(firstAttempt::join);

    client
        .addMessage(
            'Q',
            "SELECT pg_advisory_lock(1); SELECT pg_advisory_unlock(1); SELECT FROM items FOR UPDATE SKIP LOCKED; "
                + INCREMENT)
        .send();
    waitUntil("the client has unlocked", () -> firstAttempt.getNumberOfDependents() > 0);
    other.query("SELECT pg_advisory_lock(1)");
    replica.commitFailures.add(Optional.of(TransactionException.Reason.CONFLICT));
    firstAttempt.complete(null);
    waitUntil("the first attempt fails", replica.commitFailures::isEmpty);

    assertThat(other.query("SET lock_timeout = '10s'; " + INCREMENT)).contains("D:11");
    other.query("SELECT pg_advisory_unlock(1)");
    assertThat(client.readUntil('Z')).contains("D:12").doesNotContain("E:");
  }

  /** Fails the next {@code failureCount} requests of {@code SKIP LOCKED} with a conflict. */
  private void failLockRequests(int failureCount) {
    var remainingCount = new AtomicInteger(failureCount);
    replica.setLockListener(
        () -> {
          if (remainingCount.getAndDecrement() > 0) {
            throw new TransactionException(
                TransactionException.Reason.CONFLICT, "injected conflict");
          }
        });
  }

  private boolean isAvailable(int key) throws IOException {
    return other.query("SELECT pg_try_advisory_xact_lock(" + key + ")").contains("D:t");
  }
}
