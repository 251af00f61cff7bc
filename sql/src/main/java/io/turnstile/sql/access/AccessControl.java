package io.turnstile.sql.access;

import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.InspectingReader;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.KeyReader;
import io.turnstile.transaction.SharedKey;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionManager;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Checks the privileges of a node's statements, and remembers the checks that have passed. Only a
 * revocation can change those, and each raises the stored <em>revocation count</em>, so a statement
 * reads just that. See journal/privileges.md. Thread-safe.
 */
public final class AccessControl {
  private static final int MAX_DECISION_COUNT = 8192;
  private static final Duration MAX_REVOCATION_AGE = Duration.ofMillis(900);
  private static final Duration STRICT_READ_TIMEOUT = Duration.ofSeconds(10);

  /** The checks that have passed at the highest revocation count that this node has seen. */
  private record Decisions(
      long revocationCount,
      long recoveryCount,
      Map<Identity, Set<Requirements>> passed,
      AtomicInteger size) {
    Decisions(long revocationCount, long recoveryCount) {
      this(revocationCount, recoveryCount, new ConcurrentHashMap<>(), new AtomicInteger());
    }
  }

  private final TransactionManager manager;
  private final AtomicReference<Decisions> decisions = new AtomicReference<>(new Decisions(0, 0));
  private volatile Map<String, FileRole> fileUsers = Map.of();

  /** {@link #decisions} has every revocation that was acknowledged before this time. */
  private volatile long confirmedNanos = System.nanoTime() - MAX_REVOCATION_AGE.toNanos();

  public AccessControl(TransactionManager manager) {
    this.manager = manager;
  }

  /** Follows each change of the users file. */
  public void setFileUsers(Map<String, FileRole> users) {
    fileUsers = Map.copyOf(users);
    clearDecisions();
  }

  /** Must be part of each change that can take a privilege from a role. */
  public static void recordRevocation(Transaction transaction) {
    long count = decodeCount(transaction.get(SharedKey.KEY), transaction) + 1;
    LogKey writer = transaction.getLogKey();
    transaction.put(
        SharedKey.KEY,
        ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES)
            .putLong(count)
            .putLong(writer.hybridMicros())
            .putInt(writer.nodeId())
            .array());
  }

  public PrivilegeChecker createChecker(KeyReader reader, Identity identity) {
    return new PrivilegeChecker(reader, fileUsers, identity);
  }

  /**
   * Returns the checker of a schema change, which conflicts with every revocation before its
   * commit.
   */
  public PrivilegeChecker createStrictChecker(Transaction transaction, Identity identity) {
    if (identity.findFileRole() == null) {
      var _ = transaction.get(SharedKey.KEY);
    }
    return createChecker(new InspectingReader(transaction), identity);
  }

  /**
   * Returns the authorizer of a query or a modification.
   *
   * @param hasChangedSchema whether {@code transaction} can show roles or privileges that are not
   *     committed
   */
  public Authorizer createAuthorizer(
      Transaction transaction, Identity identity, boolean hasChangedSchema) {
    return identity.findFileRole() != null
        ? Authorizer.UNRESTRICTED
        : requirements -> findViolation(transaction, identity, hasChangedSchema, requirements);
  }

  private @Nullable Requirement findViolation(
      Transaction transaction,
      Identity identity,
      boolean hasChangedSchema,
      Requirements requirements) {
    if (requirements.getElements().isEmpty()) {
      return null;
    }
    // A provisional snapshot can precede a revocation that has been acknowledged, so it is
    // validated.
    long revocationCount =
        decodeCount(
            transaction.isSnapshotStrict()
                ? transaction.getUntracked(SharedKey.KEY)
                : transaction.get(SharedKey.KEY),
            transaction);
    Decisions current = advanceDecisions(revocationCount);
    boolean isCurrent = revocationCount == current.revocationCount;
    if (isCurrent
        && !hasChangedSchema
        && current.passed.getOrDefault(identity, Set.of()).contains(requirements)) {
      return null;
    }
    Requirement violation =
        createChecker(new InspectingReader(transaction), identity).findViolation(requirements);
    if (violation == null && !isCurrent) {
      // An open transaction must not keep what has been revoked since its snapshot.
      violation = readLocally(identity, checker -> checker.findViolation(requirements));
      if (violation != null && hasChangedSchema) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE, "a concurrent transaction has revoked privileges");
      }
    }
    if (violation == null && isCurrent && !hasChangedSchema) {
      addDecision(current, identity, requirements);
    }
    return violation;
  }

  private void addDecision(Decisions current, Identity identity, Requirements requirements) {
    current.passed.computeIfAbsent(identity, _ -> ConcurrentHashMap.newKeySet()).add(requirements);
    if (current.size.addAndGet(requirements.getElements().size()) > MAX_DECISION_COUNT) {
      clearDecisions();
    }
  }

  /**
   * Makes every revocation older than {@link #MAX_REVOCATION_AGE} apply to the next check of a
   * transaction with a strict snapshot. That needs a majority of the voters at most once in that
   * time, and never for a younger transaction. {@code waiter} waits for a future.
   */
  public void awaitRevocations(Duration transactionAge, Consumer<CompletableFuture<Void>> waiter) {
    if (transactionAge.compareTo(MAX_REVOCATION_AGE) < 0) {
      return;
    }
    long startNanos = System.nanoTime();
    if (startNanos - confirmedNanos >= MAX_REVOCATION_AGE.toNanos()) {
      waiter.accept(manager.begin(new Freshness.Strict()).thenAccept(Transaction::close));
      var _ = refreshRevocationCount();
      confirmedNanos = startNanos;
    }
  }

  /** Reads the revocation count that this node has applied, and returns it. Called periodically. */
  public long refreshRevocationCount() {
    try (Transaction transaction = beginLocally()) {
      return advanceDecisions(decodeCount(transaction.get(SharedKey.KEY), transaction))
          .revocationCount;
    }
  }

  /** Applies {@code check} to the newest state that this node has. Needs no other node. */
  public <T extends @Nullable Object> T readLocally(
      Identity identity, Function<PrivilegeChecker, T> check) {
    try (Transaction transaction = beginLocally()) {
      return check.apply(createChecker(transaction, identity));
    }
  }

  /** Applies {@code reader} to a snapshot that has every earlier commit. */
  public <T> T readStrictly(Function<Transaction, T> reader) {
    long startNanos = System.nanoTime();
    return InternalTransactions.run(
        manager,
        "",
        () ->
            System.nanoTime() - startNanos < STRICT_READ_TIMEOUT.toNanos()
                ? null
                : new SqlException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "the roles cannot be read, because no majority of the voters has answered"),
        reader);
  }

  public Transaction beginLocally() {
    return InternalTransactions.await(manager.begin(new Freshness.Validated(LogPosition.ZERO)));
  }

  private Decisions advanceDecisions(long revocationCount) {
    // A forced recovery can discard grants, and lower the count.
    long recoveryCount = manager.getRecoveryCount();
    Decisions current = decisions.get();
    while (revocationCount > current.revocationCount || recoveryCount != current.recoveryCount) {
      decisions.compareAndSet(current, new Decisions(revocationCount, recoveryCount));
      current = decisions.get();
    }
    return current;
  }

  private void clearDecisions() {
    decisions.updateAndGet(old -> new Decisions(old.revocationCount, old.recoveryCount));
  }

  /** Returns the committed count, without a revocation that {@code reader} itself has written. */
  private static long decodeCount(byte @Nullable [] value, Transaction reader) {
    if (value == null) {
      return 0;
    }
    ByteBuffer input = ByteBuffer.wrap(value);
    long count = input.getLong();
    LogKey ownKey = reader.getLogKey();
    return input.getLong() == ownKey.hybridMicros() && input.getInt() == ownKey.nodeId()
        ? count - 1
        : count;
  }
}
