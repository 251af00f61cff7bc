package io.turnstile.sql.ddl;

import io.turnstile.sql.BackgroundContext;
import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.ddl.Declaration.Removal;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.parser.SchemaStatement;
import io.turnstile.sql.parser.SchemaStatement.AddCheck;
import io.turnstile.sql.parser.SchemaStatement.AddForeignKey;
import io.turnstile.sql.parser.SchemaStatement.AddUnique;
import io.turnstile.sql.parser.SchemaStatement.AlterTable;
import io.turnstile.sql.parser.SchemaStatement.CreateIndex;
import io.turnstile.sql.parser.SchemaStatement.SetNotNull;
import io.turnstile.sql.parser.SchemaStatement.TableAction;
import io.turnstile.sql.parser.SchemaStatement.ValidateConstraint;
import io.turnstile.transaction.TransactionException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/**
 * Adds an index or a constraint while the table is in use, in bounded memory; see
 * journal/sql-index-build.md.
 *
 * <ol>
 *   <li>One transaction declares a {@link PendingChange}. Every writer reads the table's
 *       definition, so a transaction that did not maintain the change cannot commit after this one.
 *   <li>An {@link IndexBuild} or a {@link RowBackfill} processes the older rows.
 *   <li>A last transaction publishes the change.
 * </ol>
 *
 * <p>A failure removes the declaration. After a crash it stays, and no query relies on it; an
 * {@link IndexBuildService} completes that of an index, unless its session held advisory locks.
 */
public final class OnlineSchemaChange {
  /** An interrupted statement still waits this long for the removal of its declaration. */
  private static final Duration MIN_REMOVAL_WAIT = Duration.ofSeconds(3);

  private final ExecutionContext context;
  private final SchemaSteps steps;
  private final IndexBuildService indexBuilds;

  public OnlineSchemaChange(
      ExecutionContext context, EngineServices services, IndexBuildService indexBuilds) {
    this.context = context;
    this.indexBuilds = indexBuilds;
    steps = new SchemaSteps(context, services);
  }

  public static boolean canRun(SchemaStatement statement) {
    return statement instanceof CreateIndex
        || (statement instanceof AlterTable alter
            && alter.actions().size() == 1
            && switch (alter.actions().getFirst()) {
              case AddUnique _, AddCheck _, AddForeignKey _, ValidateConstraint _ -> true;
              case SetNotNull set -> set.isNotNull();
              default -> false;
            });
  }

  /** Executes a statement that {@link #canRun}, and returns its command tag. */
  public String executeStatement(SchemaStatement statement) {
    Optional<Declaration> declaration;
    context.setInternalTransactionSource(steps::findOldestTransaction);
    try {
      do {
        declaration = steps.runStep(editor -> declareChange(editor, statement));
      } while (declaration.isPresent() && !completeOrRemove(declaration.get()));
    } finally {
      context.setInternalTransactionSource(Optional::empty);
    }
    return SchemaChanges.getCommandTag(statement);
  }

  /** Returns nothing if the statement needs no rows, and is therefore complete. */
  private static Optional<Declaration> declareChange(
      SchemaEditor editor, SchemaStatement statement) {
    SchemaChanges.prepareStatement(statement, editor);
    if (!(statement instanceof CreateIndex create)) {
      return declareAction(editor, (AlterTable) statement);
    }
    TableDefinition table = editor.getNames().getTable(create.tableName());
    return Optional.ofNullable(new IndexChanges(editor).declareIndex(table, create))
        .map(
            index ->
                new Declaration(
                    table, PendingIndex.declareNewIndex(editor, table.fullName(), index)));
  }

  private static Optional<Declaration> declareAction(SchemaEditor editor, AlterTable alter) {
    TableAction action = alter.actions().getFirst();
    if (editor.getNames().findRelation(alter.name()).orElse(null)
        instanceof TableDefinition table) {
      PendingChange change =
          switch (action) {
            case AddUnique add when !add.isPrimary() ->
                PendingIndex.declareNewIndex(
                    editor,
                    table.fullName(),
                    new ConstraintChanges(editor).declareUnique(table, add));
            case AddUnique add when table.getPrimaryIndex().kind() == IndexDefinition.Kind.ROW_ID ->
                PendingPrimaryKey.declareKey(editor, table.fullName(), add);
            case AddCheck _, AddForeignKey _ ->
                PendingConstraint.declareConstraint(editor, table, action, OptionalInt.empty());
            case SetNotNull set
                when ColumnChanges.canHaveNulls(
                    table, table.columns().get(table.getColumnIndex(set.columnName()))) ->
                PendingConstraint.declareNotNull(editor, table, set.columnName());
            case ValidateConstraint(String name) ->
                PendingConstraint.findUnvalidated(
                        new ConstraintChanges(editor).startValidation(table, name),
                        name,
                        false,
                        OptionalInt.empty())
                    .orElse(null);
            default -> null;
          };
      if (change != null) {
        return Optional.of(new Declaration(table, change));
      }
    }
    new TableChanges(editor).alterTable(alter);
    return Optional.empty();
  }

  /**
   * Returns false if an equal statement has published the change first. This statement then follows
   * that one, and must run again to find out whether that is an error.
   */
  private boolean completeOrRemove(Declaration declaration) {
    if (declaration.change() instanceof PendingChange.OfRows change) {
      return completeOrRemove(
          declaration,
          () -> {
            new RowBackfill(steps, declaration, change).backfillTable();
            steps.runStep(
                editor -> {
                  change.verifyRows(editor, declaration.getTable(editor));
                  return true;
                });
          });
    }
    IndexBuild build = indexBuilds.beginBuild(steps, declaration);
    try {
      return completeOrRemove(declaration, () -> build.writeEntries(ParallelScan.getThreadCount()));
    } finally {
      indexBuilds.endBuild(build);
    }
  }

  private boolean completeOrRemove(Declaration declaration, Runnable backfill) {
    try {
      backfill.run();
      return steps.runStep(
          editor -> {
            declaration.change().publishChange(editor, declaration.getTable(editor));
            declaration.deleteProgress(editor);
            return true;
          });
    } catch (SqlException | TransactionException e) {
      Removal removal = tryRemove(declaration, e);
      if (removal == Removal.PUBLISHED) {
        return true;
      }
      if (removal == Removal.PUBLISHED_BY_EQUAL_STATEMENT
          && e instanceof SqlException error
          && error.getState() == SqlState.SERIALIZATION_FAILURE) {
        return false;
      }
      throw e;
    }
  }

  private Removal tryRemove(Declaration declaration, RuntimeException failure) {
    try {
      return awaitRemoval(startRemoval(declaration));
    } catch (SqlException | TransactionException removalFailure) {
      if (declaration.change() instanceof PendingIndex) {
        throw new SqlException(
                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                "the index of table \"%s\" may remain unfinished, or be completed or removed in the background: %s"
                    .formatted(declaration.tableName(), failure.getMessage()))
            .withHint("Look for it in pg_index.");
      }
      context.sendNotice(
          "an unfinished constraint of table \""
              + declaration.tableName()
              + "\" remains: "
              + removalFailure.getMessage());
      throw failure;
    }
  }

  /**
   * Runs {@link Declaration#removeUnlessPublished} on a thread that no cancel request or timeout
   * affects.
   */
  private CompletableFuture<Removal> startRemoval(Declaration declaration) {
    var removalContext = new BackgroundContext(context);
    return CompletableFuture.supplyAsync(
        () -> steps.runUninterruptibly(removalContext, declaration::removeUnlessPublished),
        Thread.ofPlatform().name("sql-schema-removal").daemon()::start);
  }

  private Removal awaitRemoval(CompletableFuture<Removal> removal) {
    long startNanos = System.nanoTime();
    while (!InternalTransactions.waitForCompletion(removal)) {
      if (System.nanoTime() - startNanos >= MIN_REMOVAL_WAIT.toNanos()
          && context.findInterruption() != null) {
        throw new SqlException(SqlState.QUERY_CANCELED, "its removal continues in the background");
      }
    }
    return InternalTransactions.await(removal);
  }
}
