package io.turnstile.sql.expression;

import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.access.AccessControl;
import io.turnstile.sql.access.Authorizer;
import io.turnstile.sql.access.Identity;
import io.turnstile.sql.catalog.ClusterTimeZones;
import io.turnstile.sql.catalog.CounterAllocator;
import io.turnstile.sql.replication.ReplicationSlots;
import io.turnstile.sql.sort.SpillLimits;
import io.turnstile.sql.statistics.StatisticsService;
import io.turnstile.sql.type.SqlType;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionManager;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the statements of one node share. */
public record EngineServices(
    TransactionManager transactionManager,
    CounterAllocator counters,
    ClusterTimeZones timeZones,
    SpillLimits spillLimits,
    ReplicationSlots replicationSlots,
    StatisticsService statistics,
    AccessControl access,
    NestedStatementRunner nestedStatements) {
  /** Runs the statements that enforce foreign keys. */
  public interface NestedStatementRunner {
    /** Runs {@code text} as part of the statement of {@code parent}; true if it returned a row. */
    boolean run(
        Frame parent, String text, List<SqlType> parameterTypes, @Nullable Object[] parameters);
  }

  public MemoryPool memoryPool() {
    return spillLimits.pool();
  }

  public Authorizer createAuthorizer(Transaction transaction, ExecutionContext context) {
    return createAuthorizer(transaction, context, context.getIdentity());
  }

  public Authorizer createAuthorizer(
      Transaction transaction, ExecutionContext context, Identity identity) {
    if (identity.findFileRole() == null && transaction.isSnapshotStrict()) {
      access.awaitRevocations(context.getTransactionAge(), context::await);
    }
    return access.createAuthorizer(transaction, identity, context.hasChangedSchema());
  }
}
