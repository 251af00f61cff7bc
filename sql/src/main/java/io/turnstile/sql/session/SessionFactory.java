package io.turnstile.sql.session;

import io.turnstile.runtime.LargeAllocations;
import io.turnstile.sql.SqlEngine;
import io.turnstile.sql.access.FileRole;
import io.turnstile.sql.activity.SingleNode;
import io.turnstile.sql.advisory.LeaseMonitor;
import io.turnstile.sql.expression.AllocationAccount;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.transaction.TransactionManager;
import java.time.Duration;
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

  /** Opens a session whose default settings are {@code startupSettings}. */
  public Session openSession(
      String userName,
      FileRole role,
      Map<String, String> startupSettings,
      ClientConnection client) {
    var settings =
        new Settings(
            userName,
            role,
            minLoggedDuration,
            startupSettings,
            engine.getMemoryPool(),
            defaultZone);
    var context =
        new StatementContext(
            userName,
            role,
            settings,
            client,
            registry,
            engine.getMemoryPool(),
            transactionManager,
            leaseMonitor);
    var storage = new StorageTransaction(transactionManager, context, settings);
    context.setRowLockCheck(storage::hasWritesOrLocks);
    return new Session(
        this,
        engine,
        role,
        context,
        new TransactionBlock(storage, settings, context, engine),
        client);
  }
}
