package io.turnstile.sql;

import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sql.access.AccessControl;
import io.turnstile.sql.access.Authorizer;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.ClusterTimeZones;
import io.turnstile.sql.catalog.CounterAllocator;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.ddl.IndexBuildService;
import io.turnstile.sql.ddl.IndexChecker;
import io.turnstile.sql.executor.ForeignKeyEnforcer;
import io.turnstile.sql.expression.DeferredActions;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.parser.Lexer;
import io.turnstile.sql.parser.Parser;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.parser.SchemaStatement;
import io.turnstile.sql.parser.StatementShape;
import io.turnstile.sql.parser.Token;
import io.turnstile.sql.replication.ReplicationSlots;
import io.turnstile.sql.sort.SpillLimits;
import io.turnstile.sql.sort.TemporaryFiles;
import io.turnstile.sql.statistics.StatisticsService;
import io.turnstile.sql.subscription.ReplicaTransaction;
import io.turnstile.sql.subscription.Subscriber;
import io.turnstile.sql.subscription.SubscriptionStatement;
import io.turnstile.sql.type.SqlType;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionManager;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses, plans and executes queries, DML and DDL on one node. Thread-safe. */
public final class SqlEngine {
  private final EngineServices services;
  private final IndexBuildService indexBuilds;
  private final StatementCache cache = new StatementCache();
  private volatile Subscriber subscriber = Subscriber.NONE;

  /** Creates an engine whose statements plan, sort and buffer within {@code memoryBudget}. */
  public SqlEngine(TransactionManager transactionManager, MemoryBudget memoryBudget) {
    this(
        transactionManager,
        SpillLimits.createDefault(new MemoryPool(memoryBudget), TemporaryFiles.inSystemDirectory()),
        ReplicationSlots.NONE);
  }

  public SqlEngine(
      TransactionManager transactionManager,
      SpillLimits spillLimits,
      ReplicationSlots replicationSlots) {
    services =
        new EngineServices(
            transactionManager,
            new CounterAllocator(transactionManager),
            new ClusterTimeZones(transactionManager),
            spillLimits,
            replicationSlots,
            new StatisticsService(transactionManager),
            new AccessControl(transactionManager),
            this::runNested);
    indexBuilds = new IndexBuildService(services, spillLimits.files());
  }

  /** The subscriber writes through this engine, and is therefore created after it. */
  public void setSubscriber(Subscriber newSubscriber) {
    subscriber = newSubscriber;
  }

  public ReplicaTransaction createReplicaTransaction(Transaction transaction, String userName) {
    return new ReplicaTransaction(transaction, services, userName);
  }

  public IndexBuildService getIndexBuilds() {
    return indexBuilds;
  }

  public StatisticsService getStatistics() {
    return services.statistics();
  }

  public AccessControl getAccessControl() {
    return services.access();
  }

  public Authorizer createAuthorizer(Transaction transaction, ExecutionContext context) {
    return services.createAuthorizer(transaction, context);
  }

  public ClusterTimeZones getTimeZones() {
    return services.timeZones();
  }

  public IndexChecker createIndexChecker() {
    return new IndexChecker(services);
  }

  public ReplicationSlots getReplicationSlots() {
    return services.replicationSlots();
  }

  public SpillLimits getSpillLimits() {
    return services.spillLimits();
  }

  public MemoryPool getMemoryPool() {
    return services.memoryPool();
  }

  /**
   * Checks the syntax of one statement. Needs no transaction.
   *
   * @param parameterTypes the types of the leading parameters; {@code UNKNOWN} to infer one
   */
  public SqlStatement prepare(String text, List<SqlType> parameterTypes) {
    return services
        .memoryPool()
        .runWithReservation(
            memoryAccount ->
                createStatement(text, Lexer.tokenize(text, memoryAccount), parameterTypes));
  }

  private SqlStatement createStatement(
      String text, List<Token> tokens, List<SqlType> parameterTypes) {
    if (SubscriptionStatement.matches(tokens)) {
      return new SubscriptionStatement(text, tokens, services, subscriber);
    }
    if (Parser.isSchemaChange(tokens)) {
      return new SchemaChangeStatement(
          (SchemaStatement) Parser.parseStatement(text, tokens).statement(),
          StatementShape.create(text, tokens),
          tokens.size(),
          services,
          indexBuilds,
          queryText -> prepare(queryText, List.of()));
    }
    return new DataStatement(text, tokens, cache.getEntry(text, tokens, parameterTypes), services);
  }

  /** Starts {@code COPY FROM}; an empty {@code columnNames} means all columns. */
  public RowInserter createInserter(
      Transaction transaction,
      QualifiedName tableName,
      List<String> columnNames,
      ExecutionContext context) {
    return new CopyInserter(transaction, tableName, columnNames, context, services);
  }

  /** Fails with {@code 23503} if a violation of a constraint that is no longer deferred remains. */
  public void checkDueConstraints(Transaction transaction, ExecutionContext context) {
    var catalog = new Catalog(transaction);
    Map<ObjectName, ForeignKeyEnforcer> enforcers = new HashMap<>();
    try (var frame =
        new Frame(0, transaction, transaction, context, services, DeferredActions.create(false))) {
      for (DeferredConstraints.Violation violation :
          context.getDeferredConstraints().takeDueViolations()) {
        frame.countRow();
        enforcers
            .computeIfAbsent(
                violation.tableName(),
                name -> new ForeignKeyEnforcer(catalog.getTable(name), catalog, false))
            .requireResolved(frame, violation);
      }
    }
  }

  private boolean runNested(
      Frame parent, String text, List<SqlType> parameterTypes, @Nullable Object[] parameters) {
    return ((DataStatement) prepare(text, parameterTypes)).executeNested(parent, parameters);
  }
}
