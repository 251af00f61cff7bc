package io.turnstile.sql;

import io.turnstile.sql.ddl.IndexBuildService;
import io.turnstile.sql.ddl.OnlineSchemaChange;
import io.turnstile.sql.ddl.SchemaChanges;
import io.turnstile.sql.ddl.SchemaEditor;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.parser.SchemaStatement;
import io.turnstile.sql.parser.StatementShape;
import io.turnstile.transaction.Transaction;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A DDL statement. It is transactional, unless it runs as an {@link OnlineSchemaChange}. */
final class SchemaChangeStatement extends DefinitionStatement {

  private final SchemaStatement statement;
  private final EngineServices services;
  private final IndexBuildService indexBuilds;
  private final @Nullable TableFromQuery tableFromQuery;

  SchemaChangeStatement(
      SchemaStatement statement,
      StatementShape shape,
      int tokenCount,
      EngineServices services,
      IndexBuildService indexBuilds,
      Function<String, SqlStatement> queryPreparer) {
    super(shape, tokenCount);
    tableFromQuery =
        statement instanceof SchemaStatement.CreateTable create && create.source() != null
            ? new TableFromQuery(
                create, create.source(), queryPreparer.apply(create.source().text()), services)
            : null;
    this.indexBuilds = indexBuilds;
    this.statement = statement;
    this.services = services;
  }

  @Override
  public boolean changesSession() {
    return tableFromQuery != null && tableFromQuery.query().changesSession();
  }

  @Override
  public boolean checksPrivileges() {
    return true;
  }

  @Override
  public StatementResult execute(
      Transaction transaction,
      @Nullable Object[] parameters,
      ExecutionContext context,
      long firstRowCount) {
    transaction.startStatement(getStatementId());
    return StatementRetryLoop.runStatement(
        transaction,
        context,
        false,
        false,
        () ->
            new FixedResult(
                tableFromQuery != null
                    ? tableFromQuery.execute(transaction, context)
                    : SchemaChanges.execute(
                        statement, new SchemaEditor(transaction, context, services))));
  }

  @Override
  public Optional<String> findStandaloneCommandName() {
    return switch (statement) {
      case SchemaStatement.CreateIndex create when create.isConcurrent() ->
          Optional.of("CREATE INDEX CONCURRENTLY");
      case SchemaStatement.Drop drop when drop.isConcurrent() ->
          Optional.of("DROP INDEX CONCURRENTLY");
      default -> Optional.empty();
    };
  }

  @Override
  public boolean canRunOnline() {
    return OnlineSchemaChange.canRun(statement);
  }

  @Override
  public String executeOnline(ExecutionContext context) {
    return new OnlineSchemaChange(context, services, indexBuilds).executeStatement(statement);
  }
}
