package io.turnstile.sql;

import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sql.access.Identity;
import io.turnstile.sql.activity.ClusterSessions;
import io.turnstile.sql.advisory.LeaseMonitor;
import io.turnstile.sql.advisory.SessionLocks;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.SearchPath;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.function.AdvisoryLocks;
import io.turnstile.sql.replication.ReplicationSlots;
import io.turnstile.sql.sort.SpillLimits;
import io.turnstile.sql.sort.TemporaryFileLimit;
import io.turnstile.sql.sort.TemporaryFiles;
import io.turnstile.sql.type.OutputStyle;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.Transaction;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** An engine on an in-process node, with the minimum of a session. */
final class TestDatabase implements ExecutionContext, SessionLocks.Host, AutoCloseable {
  private final TestTransactionManager transactionManager;
  private final MemoryBudget memoryBudget = new MemoryBudget(16 << 20);
  private final SqlEngine engine;
  private final SessionSequenceValues sequenceValues = new SessionSequenceValues();

  private SearchPath searchPath = SearchPath.STORED;

  TestDatabase() {
    this(new TestTransactionManager());
  }

  /** Creates another node of the cluster that {@code transactionManager} stands for. */
  TestDatabase(TestTransactionManager transactionManager) {
    this(transactionManager, Boolean.getBoolean("turnstile.spillEarly"));
  }

  /** With {@code shouldSpillEarly}, each operator keeps only its first row or group in memory. */
  TestDatabase(TestTransactionManager transactionManager, boolean shouldSpillEarly) {
    this.transactionManager = transactionManager;
    var pool = new MemoryPool(memoryBudget);
    TemporaryFiles files = TemporaryFiles.inSystemDirectory();
    engine =
        new SqlEngine(
            transactionManager,
            shouldSpillEarly
                ? new SpillLimits(pool, files, 0, 0)
                : SpillLimits.createDefault(pool, files),
            ReplicationSlots.NONE);
  }

  void setSearchPath(SearchPath path) {
    searchPath = path;
  }

  @Override
  public SearchPath getSearchPath() {
    return searchPath;
  }

  TestTransactionManager getTransactionManager() {
    return transactionManager;
  }

  MemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  SqlEngine getEngine() {
    return engine;
  }

  /** Rebuilds the indexes of earlier releases, as a serving node does in the background. */
  void upgradeIndexes() {
    new TestDatabase(transactionManager).engine.getIndexBuilds().maintainIndexes(0);
  }

  TableDefinition getTable(String name) {
    try (Transaction transaction = begin()) {
      return new Catalog(transaction).getTable(ObjectName.ofPublic(name));
    }
  }

  Transaction begin() {
    return transactionManager.begin(new Freshness.Strict()).join();
  }

  /** Stops the node, also for the other databases that share it. */
  @Override
  public void close() {
    transactionManager.close();
  }

  /** Executes one statement in a transaction of its own, and returns its formatted rows. */
  String query(String text, Object... parameters) {
    return execute(text, parameters).formatRows();
  }

  String query(Transaction transaction, String text, Object... parameters) {
    return execute(transaction, engine.prepare(text, List.of()), parameters).formatRows();
  }

  /** Like {@link #query}, but returns an error as its SQLSTATE. */
  Outcome tryExecute(String text) {
    try {
      return execute(text);
    } catch (SqlException e) {
      return Outcome.ofError(e.getState().getCode());
    }
  }

  private Outcome execute(String text, Object... parameters) {
    SqlStatement statement = engine.prepare(text, List.of());
    if (statement.canRunOnline()) {
      statement.executeOnline(this);
      return new Outcome("", List.of(), List.of(), 0);
    }
    return InternalTransactions.run(
        transactionManager, transaction -> execute(transaction, statement, parameters));
  }

  private Outcome execute(Transaction transaction, SqlStatement statement, Object[] parameters) {
    try (StatementResult result =
        statement.execute(transaction, parameters, this, StatementResult.ALL_ROWS)) {
      return Outcome.read(
          result.getColumns(), result::nextRow, result::getCommandTag, getOutputStyle());
    }
  }

  @Override
  public SessionSequenceValues getSequenceValues() {
    return sequenceValues;
  }

  @Override
  public Runnable saveSessionState() {
    return sequenceValues.saveValues();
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
  public OutputStyle getOutputStyle() {
    return OutputStyle.CANONICAL;
  }

  @Override
  public long getTransactionTimestamp() {
    return 800_000_000_000_000L;
  }

  @Override
  public long getStatementTimestamp() {
    return getTransactionTimestamp();
  }

  @Override
  public Identity getIdentity() {
    return Identity.ofSystem(getUserName());
  }

  /** Its only user owns everything. */
  @Override
  public void runAsOwner(String ownerName, Runnable action) {
    action.run();
  }

  @Override
  public String getUserName() {
    return "turnstile";
  }

  @Override
  public String getSetting(String name) {
    return Map.of("search_path", "public", TemporaryFileLimit.SETTING_NAME, "8MB").get(name);
  }

  @Override
  public void checkCancellation() {}

  @Override
  public SqlException findInterruption() {
    return null;
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    return InternalTransactions.await(future);
  }

  @Override
  public Map<String, String> listSettings() {
    return Map.of();
  }

  @Override
  public void changeSetting(String name, Optional<String> value, boolean isLocal) {
    throw new UnsupportedOperationException("settings need a TestSession");
  }

  @Override
  public AdvisoryLocks getAdvisoryLocks() {
    return new SessionLocks(
        transactionManager, new LeaseMonitor(transactionManager, System::nanoTime), this);
  }

  @Override
  public Optional<Duration> getLockTimeout() {
    return Optional.empty();
  }

  @Override
  public void sendWarning(SqlState state, String message) {}

  @Override
  public ClusterSessions getClusterSessions() {
    throw new UnsupportedOperationException("other sessions need a TestSession");
  }

  @Override
  public DeferredConstraints getDeferredConstraints() {
    return new DeferredConstraints(engine.getMemoryPool());
  }

  @Override
  public MemoryPool getMemoryPool() {
    return getEngine().getMemoryPool();
  }
}
