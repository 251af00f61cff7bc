package io.turnstile.pgwire;

import io.turnstile.changefeed.slot.ClusterSlots;
import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.FileRole;
import io.turnstile.sql.access.RoleDefinition;
import io.turnstile.sql.access.Roles;
import io.turnstile.sql.access.ScramVerifier;
import io.turnstile.sql.session.Session;
import io.turnstile.sql.session.SessionFactory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** What the connections of one listener share. Thread-safe. */
final class ServerContext {
  private final PgServerConfiguration configuration;
  private final SessionFactory sessions;
  private final SocketPoller poller;
  private final Scheduler scheduler;
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("client-timer").daemon().factory());

  private final RequestMeter requestMeter = new RequestMeter();
  private final LongAdder refusedConnectionCount = new LongAdder();

  /** Guarded by the monitor. */
  private int socketCount;

  private volatile boolean isDraining;
  private volatile long retirementDeadlineNanos;

  ServerContext(PgServerConfiguration configuration, SessionFactory sessions) throws IOException {
    this.configuration = configuration;
    this.sessions = sessions;
    poller = new SocketPoller();
    scheduler =
        new Scheduler(
            poller,
            configuration.threadNamePrefix(),
            Runtime.getRuntime().availableProcessors(),
            Integer.MAX_VALUE);
    timer.setRemoveOnCancelPolicy(true);
  }

  SocketPoller getPoller() {
    return poller;
  }

  RequestMeter getRequestMeter() {
    return requestMeter;
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  /** Its tasks must not block. */
  ScheduledExecutorService getTimer() {
    return timer;
  }

  /** Requires that all connections are closed. */
  void stopThreads() {
    scheduler.close();
    timer.shutdown();
  }

  SessionFactory getSessions() {
    return sessions;
  }

  Optional<ClusterSlots> findReplicationSlots() {
    return configuration.replicationSlots();
  }

  MemoryBudget getBudget() {
    return configuration.memoryBudget();
  }

  /** Requires {@link #isSecure}. */
  PgSecurity getSecurity() {
    return configuration.security().orElseThrow();
  }

  boolean isSecure() {
    return configuration.security().isPresent();
  }

  /** Returns the user of the users file, or else the stored role. */
  Account getAccount(String name) {
    List<PgUser> users = getSecurity().getUsers();
    for (PgUser user : users) {
      if (user.name().equals(name)) {
        return Account.ofFileUser(name, user.role(), Optional.of(user.verifier()));
      }
    }
    return sessions
        .findStoredRole(name, /* isStrict= */ true)
        .map(Account::ofRole)
        .orElseGet(() -> Account.ofUnknownUser(name));
  }

  /** Returns a verifier that no password matches, and whose salt is stable like that of a user. */
  ScramVerifier createUnmatchableVerifier(String name) {
    byte[] secret =
        getSecurity().getUsers().stream()
            .map(PgUser::format)
            .collect(Collectors.joining("\n", "users:", ""))
            .getBytes(StandardCharsets.UTF_8);
    return ScramVerifier.createUnmatchable(secret, name);
  }

  /**
   * Without security, any other name than that of a role with {@code LOGIN} is an administrator's.
   * Only the initial superuser needs no majority, because its name cannot be a new role's.
   */
  Account getTrustedAccount(String name) {
    return sessions
        .findStoredRole(name, /* isStrict= */ !name.equals(Roles.INITIAL_SUPERUSER))
        .filter(role -> role.hasAttribute(RoleDefinition.Attribute.LOGIN))
        .map(Account::ofRole)
        .orElseGet(() -> Account.ofFileUser(name, FileRole.ADMIN, Optional.empty()));
  }

  /** Tells the sessions which names the users file has. */
  void publishFileUsers() {
    if (isSecure()) {
      sessions.setFileUsers(
          getSecurity().getUsers().stream().collect(Collectors.toMap(PgUser::name, PgUser::role)));
    }
  }

  /** Counts {@code session} against the connection limit, and returns its cancellation key. */
  long registerSession(Session session) {
    return sessions
        .getRegistry()
        .addSession(session, configuration.maxConnectionCount())
        .orElseThrow(this::refuseConnection);
  }

  /** Returns false if there is no memory for another socket. */
  synchronized boolean tryReserveConnectionMemory() {
    boolean isReserved =
        socketCount < configuration.unbudgetedConnectionCount()
            || getBudget().tryReserve(PgServerConfiguration.HEAP_BYTES_PER_CONNECTION);
    socketCount += isReserved ? 1 : 0;
    return isReserved;
  }

  synchronized void releaseConnectionMemory() {
    if (--socketCount >= configuration.unbudgetedConnectionCount()) {
      getBudget().release(PgServerConfiguration.HEAP_BYTES_PER_CONNECTION);
    }
  }

  boolean isAuthorized(String userName, FileRole role) {
    return !isSecure() || getSecurity().isAuthorized(userName, role);
  }

  /** Counts a refused connection and returns its error. */
  SqlException refuseConnection() {
    refusedConnectionCount.increment();
    return new SqlException(
        SqlState.TOO_MANY_CONNECTIONS,
        "too many connections: the limit is " + configuration.maxConnectionCount() + " per node");
  }

  void unregisterSession(long cancellationKey) {
    sessions.getRegistry().removeSession(cancellationKey);
  }

  CompletableFuture<?> cancelStatement(long cancellationKey) {
    return sessions.getRegistry().cancelStatement(cancellationKey);
  }

  int getSessionCount() {
    return sessions.getRegistry().getSessionCount();
  }

  long getRefusedConnectionCount() {
    return refusedConnectionCount.sum();
  }

  long getRetirementDeadlineNanos() {
    return retirementDeadlineNanos;
  }

  void startDraining(Duration retirementTimeout) {
    retirementDeadlineNanos = System.nanoTime() + retirementTimeout.toNanos();
    isDraining = true;
  }

  boolean isDraining() {
    return isDraining;
  }
}
