package io.turnstile.sql.function;

import io.turnstile.sql.access.Identity;
import io.turnstile.sql.activity.ClusterSessions;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.type.OutputStyle;
import io.turnstile.sql.type.SqlTimeZone;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The session state that functions and the executor read during one statement. */
public interface FunctionContext {
  OutputStyle getOutputStyle();

  default SqlTimeZone getTimeZone() {
    return getOutputStyle().timeZone();
  }

  /** Returns the start of the transaction as a {@code timestamptz} value. */
  long getTransactionTimestamp();

  /** Returns the start of the statement as a {@code timestamptz} value. */
  long getStatementTimestamp();

  /** Returns the user that has logged in. */
  String getUserName();

  /** Returns whose privileges apply now. */
  Identity getIdentity();

  /** Returns a session setting as {@code SHOW} does, or null if it does not exist. */
  @Nullable String getSetting(String name);

  /** Changes a setting as {@code SET} does; without a value, as {@code RESET} does. */
  void changeSetting(String name, Optional<String> value, boolean isLocal);

  AdvisoryLocks getAdvisoryLocks();

  MemoryPool getMemoryPool();

  ClusterSessions getClusterSessions();

  /** Fails with {@code 57014} after a cancel request or a statement timeout. Cheap per row. */
  void checkCancellation();

  /** Waits for {@code future} or until {@link #checkCancellation} fails, and unwraps a failure. */
  <T> T await(CompletableFuture<T> future);
}
