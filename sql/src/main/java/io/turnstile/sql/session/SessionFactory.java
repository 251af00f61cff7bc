package io.turnstile.sql.session;

import io.turnstile.runtime.LargeAllocations;
import io.turnstile.sql.SqlEngine;
import io.turnstile.sql.access.FileRole;
import io.turnstile.sql.access.Identity;
import io.turnstile.sql.access.RoleDefinition;
import io.turnstile.sql.access.Roles;
import io.turnstile.sql.activity.SingleNode;
import io.turnstile.sql.advisory.LeaseMonitor;
import io.turnstile.sql.expression.AllocationAccount;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionManager;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Opens the SQL sessions of one node. Thread-safe. */
public final class SessionFactory {
  private final SqlEngine engine;
  private final TransactionManager transactionManager;
  private final ConflictDescriber conflictDescriber;

  private final MemoryPool largeValuePool;
  private final SessionRegistry registry;
  private final Optional<Duration> minLoggedDuration;
  private final LeaseMonitor leaseMonitor;

  /** Shared, so that the zones of all sessions can be equal, and share plans. */
  private final SqlTimeZone defaultZone;

  /** Creates the factory of an engine that belongs to no cluster. */
  public SessionFactory(SqlEngine engine, TransactionManager transactionManager) {
    this(
        engine,
        transactionManager,
        new SessionRegistry(new SingleNode()),
        Optional.empty(),
        new LeaseMonitor(transactionManager, System::nanoTime));
  }

  /**
   * Creates the factory of a node.
   *
   * @param minLoggedDuration the default of {@code log_min_duration_statement}
   * @param leaseMonitor judges the expiry of advisory locks
   */
  public SessionFactory(
      SqlEngine engine,
      TransactionManager transactionManager,
      SessionRegistry registry,
      Optional<Duration> minLoggedDuration,
      LeaseMonitor leaseMonitor) {
    this.registry = registry;
    this.minLoggedDuration = minLoggedDuration;
    this.leaseMonitor = leaseMonitor;
    this.engine = engine;
    defaultZone = SqlTimeZone.UTC.withDatabase(engine.getTimeZones()::getRecent);
    this.transactionManager = transactionManager;
    largeValuePool = AllocationAccount.createShare(engine.getMemoryPool());
    conflictDescriber = new ConflictDescriber(transactionManager);
  }

  public SessionRegistry getRegistry() {
    return registry;
  }

  public LargeAllocations.Account createAllocationAccount() {
    return new AllocationAccount(largeValuePool);
  }

  ConflictDescriber getConflictDescriber() {
    return conflictDescriber;
  }

  /** Fails with {@code 57P03} while the read gate is closed. */
  public void checkServing() {
    Optional<String> reason = transactionManager.getNotServingReason();
    if (reason.isPresent()) {
      throw SqlErrors.createNotServing(reason.get());
    }
  }

  /** Follows each change of the users file. */
  public void setFileUsers(Map<String, FileRole> users) {
    engine.getAccessControl().setFileUsers(users);
  }

  /** With {@code isStrict}, it waits for every change that any node has acknowledged. */
  public Optional<RoleDefinition> findStoredRole(String name, boolean isStrict) {
    try {
      if (isStrict) {
        return engine
            .getAccessControl()
            .readStrictly(transaction -> Roles.findStoredRole(transaction, name));
      }
      try (Transaction transaction = engine.getAccessControl().beginLocally()) {
        return Roles.findStoredRole(transaction, name);
      }
    } catch (TransactionException e) {
      throw SqlErrors.translateFailure(e);
    }
  }

  /**
   * Makes the revocations that this node has applied reach its open transactions, and ends the
   * sessions of dropped roles. One thread calls it periodically.
   */
  public void enforceRevocations() {
    List<Session> sessions =
        registry.listSessions().stream().filter(Session::dependsOnStoredRoles).toList();
    if (sessions.isEmpty()) {
      return;
    }
    try {
      long revocationCount = engine.getAccessControl().refreshRevocationCount();
      sessions.forEach(session -> session.terminateIfRevoked(revocationCount));
    } catch (TransactionException _) {
      // The node does not serve, so no session runs a statement.
    }
  }

  /** Opens a session whose default settings are {@code startupSettings}. */
  public Session openSession(
      Identity.Login login, Map<String, String> startupSettings, SessionConnection client) {
    var access = new SessionAccess(engine.getAccessControl(), login);
    var settings =
        new Settings(
            access, minLoggedDuration, startupSettings, engine.getMemoryPool(), defaultZone);
    var context =
        new StatementContext(
            access,
            settings,
            client,
            registry,
            engine.getMemoryPool(),
            transactionManager,
            leaseMonitor);
    var storage = new StorageTransaction(transactionManager, context, settings);
    access.setChangingTransaction(
        () ->
            context.hasChangedSchema() && storage.hasStarted()
                ? Optional.of(
                    storage.getTransaction(StorageTransaction.Validation.BEFORE_STATEMENT))
                : Optional.empty());
    context.setRowLockCheck(storage::hasWritesOrLocks);
    return new Session(
        this, engine, context, new TransactionBlock(storage, settings, context, engine), client);
  }
}
