package io.turnstile.sql.expression;

import io.turnstile.sql.access.Identity;
import io.turnstile.sql.activity.ClusterSessions;
import io.turnstile.sql.function.AdvisoryLocks;
import io.turnstile.sql.function.FunctionContext;
import io.turnstile.sql.type.OutputStyle;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The context of {@code session}, with another output style. */
record FixedStyleContext(FunctionContext session, OutputStyle style) implements FunctionContext {
  @Override
  public OutputStyle getOutputStyle() {
    return style;
  }

  @Override
  public long getTransactionTimestamp() {
    return session.getTransactionTimestamp();
  }

  @Override
  public long getStatementTimestamp() {
    return session.getStatementTimestamp();
  }

  @Override
  public String getUserName() {
    return session.getUserName();
  }

  @Override
  public Identity getIdentity() {
    return session.getIdentity();
  }

  @Override
  public @Nullable String getSetting(String name) {
    return session.getSetting(name);
  }

  @Override
  public void changeSetting(String name, Optional<String> value, boolean isLocal) {
    session.changeSetting(name, value, isLocal);
  }

  @Override
  public AdvisoryLocks getAdvisoryLocks() {
    return session.getAdvisoryLocks();
  }

  @Override
  public MemoryPool getMemoryPool() {
    return session.getMemoryPool();
  }

  @Override
  public ClusterSessions getClusterSessions() {
    return session.getClusterSessions();
  }

  @Override
  public void checkCancellation() {
    session.checkCancellation();
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    return session.await(future);
  }
}
