package io.turnstile.sql;

import io.turnstile.sql.access.Identity;
import io.turnstile.sql.activity.ClusterSessions;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.function.AdvisoryLocks;
import io.turnstile.sql.sort.TemporaryFileLimit;
import io.turnstile.sql.type.OutputStyle;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The context of a catalog change or a validation that can outlast its statement. It shares no
 * mutable state with the session, and cannot be interrupted.
 */
public final class BackgroundContext implements ExecutionContext {
  private final String userName;
  private final Identity identity;
  private final OutputStyle outputStyle;
  private final long transactionTimestamp;
  private final long statementTimestamp;
  private final MemoryPool pool;
  private final DeferredConstraints deferredConstraints;

  public BackgroundContext(ExecutionContext session) {
    userName = session.getUserName();
    identity = session.getIdentity();
    outputStyle = session.getOutputStyle();
    transactionTimestamp = session.getTransactionTimestamp();
    statementTimestamp = session.getStatementTimestamp();
    pool = session.getMemoryPool();
    deferredConstraints = new DeferredConstraints(pool);
  }

  /** For work that no session has started. */
  public BackgroundContext(MemoryPool pool) {
    this(pool, "");
  }

  /** For work that outlasts the session of {@code userName}. */
  public BackgroundContext(MemoryPool pool, String userName) {
    this(pool, Identity.ofSystem(userName), 0);
  }

  /** For writes whose defaults read the time {@code timestamp}. */
  public BackgroundContext(MemoryPool pool, Identity identity, long timestamp) {
    this.identity = identity;
    userName = identity.sessionUser();
    outputStyle = OutputStyle.CANONICAL;
    transactionTimestamp = timestamp;
    statementTimestamp = timestamp;
    this.pool = pool;
    deferredConstraints = new DeferredConstraints(pool);
  }

  @Override
  public String getUserName() {
    return userName;
  }

  @Override
  public Identity getIdentity() {
    return identity;
  }

  @Override
  public void runAsOwner(String ownerName, Runnable action) {
    throw createSessionAccessError();
  }

  @Override
  public OutputStyle getOutputStyle() {
    return outputStyle;
  }

  @Override
  public long getTransactionTimestamp() {
    return transactionTimestamp;
  }

  @Override
  public long getStatementTimestamp() {
    return statementTimestamp;
  }

  @Override
  public MemoryPool getMemoryPool() {
    return pool;
  }

  @Override
  public DeferredConstraints getDeferredConstraints() {
    return deferredConstraints;
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    return InternalTransactions.await(future);
  }

  @Override
  public void checkCancellation() {}

  @Override
  public @Nullable SqlException findInterruption() {
    return null;
  }

  @Override
  public Optional<Duration> getLockTimeout() {
    return Optional.empty();
  }

  @Override
  public boolean isInWritableBlock() {
    return false;
  }

  @Override
  public void preventRetry() {}

  @Override
  public void sendNotice(String message) {}

  @Override
  public Runnable saveSessionState() {
    throw createSessionAccessError();
  }

  @Override
  public SessionSequenceValues getSequenceValues() {
    return new SessionSequenceValues();
  }

  @Override
  public @Nullable String getSetting(String name) {
    if (name.equals(TemporaryFileLimit.SETTING_NAME)) {
      return TemporaryFileLimit.UNLIMITED;
    }
    throw createSessionAccessError();
  }

  @Override
  public Map<String, String> listSettings() {
    throw createSessionAccessError();
  }

  @Override
  public void changeSetting(String name, Optional<String> value, boolean isLocal) {
    throw createSessionAccessError();
  }

  @Override
  public AdvisoryLocks getAdvisoryLocks() {
    throw createSessionAccessError();
  }

  @Override
  public ClusterSessions getClusterSessions() {
    throw createSessionAccessError();
  }

  private static IllegalStateException createSessionAccessError() {
    return new IllegalStateException("a background task has no session state");
  }
}
