package io.turnstile.sql.ddl;

import io.turnstile.log.KeyRange;
import io.turnstile.sql.BackgroundContext;
import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.encoding.RowCodec;
import io.turnstile.sql.executor.TableWriter;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.parser.SchemaStatement;
import io.turnstile.sql.parser.SchemaStatement.AddCheck;
import io.turnstile.sql.parser.SchemaStatement.AddForeignKey;
import io.turnstile.sql.parser.SchemaStatement.AddUnique;
import io.turnstile.sql.parser.SchemaStatement.AlterTable;
import io.turnstile.sql.parser.SchemaStatement.CreateIndex;
import io.turnstile.sql.parser.SchemaStatement.SetNotNull;
import io.turnstile.sql.parser.SchemaStatement.TableAction;
import io.turnstile.sql.parser.SchemaStatement.ValidateConstraint;
import io.turnstile.sql.planner.TablePlanner;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Adds an index or a constraint while the table is in use, in bounded memory; see
 * journal/sql-index-build.md.
 *
 * <ol>
 *   <li>One transaction declares a {@link PendingChange}. Every writer reads the table's
 *       definition, so a transaction that did not maintain the change cannot commit after this one.
 *   <li>Ordinary transactions each process some rows. If one writes, a concurrent change to its
 *       rows makes it conflict, so no entry is ever stale.
 *   <li>For a unique key, one scan at a later snapshot looks for duplicates. A writer that commits
 *       after that snapshot has validated its own check against the complete index.
 *   <li>A last transaction publishes the change.
 * </ol>
 *
 * <p>A failure removes the declaration. After a crash it stays, and no query relies on it.
 */
public final class OnlineSchemaChange {
  private static final int BATCH_ROW_COUNT = 8192;
  private static final int BATCH_BYTES = 4 << 20;
  private static final int CONCURRENT_BATCH_COUNT = 3;

  /** An interrupted statement still waits this long for the removal of its declaration. */
  private static final Duration MIN_REMOVAL_WAIT = Duration.ofSeconds(3);

  private final ExecutionContext context;
  private final EngineServices services;
  private final AtomicLong stepCount = new AtomicLong();

  /** The running steps. The session reports the oldest, which a blocked step soon becomes. */
  private final ConcurrentNavigableMap<Long, Transaction> transactionsByStep =
      new ConcurrentSkipListMap<>();

  /**
   * A change of the table {@code tableId}, whose rows are those of {@code primaryIndex}.
   *
   * @param tableName the name at the declaration
   */
  private record Declaration(
      long tableId, String tableName, IndexDefinition primaryIndex, PendingChange change) {
    Optional<TableDefinition> findTable(SchemaEditor editor) {
      return editor.getCatalog().findEntry(tableName) instanceof TableDefinition table
              && table.id() == tableId
          ? Optional.of(table)
          : editor.getCatalog().listTables().stream()
              .filter(other -> other.id() == tableId)
              .findAny();
    }

    TableDefinition getTable(SchemaEditor editor) {
      return findTable(editor)
          .filter(change::isDeclaredIn)
          .filter(table -> table.getPrimaryIndex().relationId() == primaryIndex.relationId())
          .orElseThrow(
              () ->
                  new SqlException(
                      SqlState.SERIALIZATION_FAILURE,
                      "a concurrent schema change ended the change of table \""
                          + tableName
                          + "\""));
    }
  }

  public OnlineSchemaChange(ExecutionContext context, EngineServices services) {
    this.context = context;
    this.services = services;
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
    context.setInternalTransactionSource(
        () -> Optional.ofNullable(transactionsByStep.firstEntry()).map(Map.Entry::getValue));
    try {
      do {
        declaration = runStep(editor -> declareChange(editor, statement));
      } while (declaration.isPresent() && !completeOrRemove(declaration.get()));
    } finally {
      context.setInternalTransactionSource(Optional::empty);
    }
    return SchemaChanges.getCommandTag(statement);
  }

  /** Returns nothing if the statement needs no rows, and is therefore complete. */
  private static Optional<Declaration> declareChange(
      SchemaEditor editor, SchemaStatement statement) {
    String tableName =
        statement instanceof CreateIndex create
            ? create.tableName()
            : ((AlterTable) statement).name();
    Optional<PendingChange> change =
        statement instanceof CreateIndex create
            ? Optional.ofNullable(new IndexChanges(editor).declareIndex(create))
                .map(PendingIndex::new)
            : declareAction(editor, (AlterTable) statement);
    return change.map(
        pending -> {
          TableDefinition table = editor.getCatalog().getTable(tableName);
          return new Declaration(table.id(), tableName, table.getPrimaryIndex(), pending);
        });
  }

  private static Optional<PendingChange> declareAction(SchemaEditor editor, AlterTable alter) {
    TableAction action = alter.actions().getFirst();
    PendingChange change = null;
    if (editor.getCatalog().findEntry(alter.name()) instanceof TableDefinition table) {
      change =
          switch (action) {
            case AddUnique add when !add.isPrimary() ->
                new PendingIndex(new ConstraintChanges(editor).declareUnique(table, add));
            case AddUnique add when table.getPrimaryIndex().kind() == IndexDefinition.Kind.ROW_ID ->
                PendingPrimaryKey.declareKey(editor, table.name(), add);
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
    }
    if (change == null) {
      new TableChanges(editor).alterTable(alter);
    }
    return Optional.ofNullable(change);
  }

  /**
   * Returns false if an equal statement has published the change first. This statement then follows
   * that one, and must run again to find out whether that is an error.
   */
  private boolean completeOrRemove(Declaration declaration) {
    PendingChange change = declaration.change;
    try {
      backfillTable(declaration);
      runStep(
          editor -> {
            change.verifyRows(editor, declaration.getTable(editor));
            return true;
          });
      runStep(
          editor -> {
            change.publishChange(editor, declaration.getTable(editor));
            return true;
          });
      return true;
    } catch (SqlException | TransactionException e) {
      try {
        boolean isPublished = awaitRemoval(startRemoval(declaration));
        if (isPublished
            && e instanceof SqlException error
            && error.getState() == SqlState.SERIALIZATION_FAILURE) {
          return false;
        }
      } catch (SqlException | TransactionException removalFailure) {
        context.sendNotice(
            "an unfinished index or constraint of table \""
                + declaration.tableName
                + "\" remains: "
                + removalFailure.getMessage());
      }
      throw e;
    }
  }

  /** Runs {@link #removeUnlessPublished} on a thread that no cancel request or timeout affects. */
  private CompletableFuture<Boolean> startRemoval(Declaration declaration) {
    var removalContext = new BackgroundContext(context);
    long stepNumber = stepCount.incrementAndGet();
    return CompletableFuture.supplyAsync(
            () ->
                InternalTransactions.runWithProtectionTimeout(
                    services.transactionManager(),
                    removalContext.getUserName(),
                    () -> null,
                    transaction -> {
                      transactionsByStep.put(stepNumber, transaction);
                      return removeUnlessPublished(
                          new SchemaEditor(transaction, removalContext, services), declaration);
                    }),
            Thread.ofPlatform().name("sql-schema-removal").daemon()::start)
        .whenComplete((_, _) -> transactionsByStep.remove(stepNumber));
  }

  private boolean awaitRemoval(CompletableFuture<Boolean> removal) {
    long startNanos = System.nanoTime();
    while (!InternalTransactions.waitForCompletion(removal)) {
      if (System.nanoTime() - startNanos >= MIN_REMOVAL_WAIT.toNanos()
          && context.findInterruption() != null) {
        throw new SqlException(SqlState.QUERY_CANCELED, "its removal continues in the background");
      }
    }
    return InternalTransactions.await(removal);
  }

  /** Returns whether the change is published. */
  private static boolean removeUnlessPublished(SchemaEditor editor, Declaration declaration) {
    PendingChange change = declaration.change;
    Optional<TableDefinition> table = declaration.findTable(editor);
    table.filter(change::isDeclaredIn).ifPresent(found -> change.removeDeclaration(editor, found));
    return table.filter(change::isPublishedIn).isPresent();
  }

  /** Splits the table into ranges, and backfills a few at a time to overlap their commits. */
  private void backfillTable(Declaration declaration) {
    KeyRange remaining = declaration.primaryIndex.getKeyRange();
    Queue<CompletableFuture<Void>> batches = new ArrayDeque<>();
    // Virtual threads would occupy the carriers that sequences and advisory locks need.
    try (ExecutorService executor =
        Executors.newFixedThreadPool(
            CONCURRENT_BATCH_COUNT, Thread.ofPlatform().name("sql-backfill").daemon().factory())) {
      while (!Arrays.equals(remaining.start(), remaining.end())) {
        context.checkCancellation();
        KeyRange searchedRange = remaining;
        var batch =
            new KeyRange(
                remaining.start(),
                runStep(editor -> findBatchEnd(editor.getTransaction(), searchedRange)));
        if (batches.size() == CONCURRENT_BATCH_COUNT) {
          InternalTransactions.await(batches.remove());
        }
        batches.add(CompletableFuture.runAsync(() -> backfillRange(declaration, batch), executor));
        remaining = new KeyRange(batch.end(), remaining.end());
      }
      batches.forEach(InternalTransactions::await);
    }
  }

  private static byte[] findBatchEnd(Transaction transaction, KeyRange range) {
    long sizeBytes = 0;
    try (KeyValueIterator iterator = transaction.scanUntracked(range, false)) {
      for (int rowCount = 0; iterator.advance(); rowCount++) {
        if (rowCount == BATCH_ROW_COUNT || sizeBytes > BATCH_BYTES) {
          return iterator.getKey();
        }
        sizeBytes += iterator.getKey().length + iterator.getValue().length;
      }
    }
    return range.end();
  }

  /** Backfills {@code range} in transactions that shrink with each conflict. */
  private void backfillRange(Declaration declaration, KeyRange range) {
    var rowLimit = new AtomicInteger(2 * BATCH_ROW_COUNT);
    byte[] start = range.start();
    while (!Arrays.equals(start, range.end())) {
      var remaining = new KeyRange(start, range.end());
      var attemptCount = new AtomicInteger();
      start =
          runStep(
              editor -> {
                boolean isRetry = attemptCount.getAndIncrement() > 0;
                int rowCount =
                    rowLimit.updateAndGet(
                        limit ->
                            Math.clamp(isRetry ? limit / 4 : limit * 2, 1, 2 * BATCH_ROW_COUNT));
                return backfillRows(editor, declaration, remaining, rowCount, isRetry);
              });
    }
  }

  /**
   * Processes up to {@code rowCount} rows, and returns the key at which to continue. A retry
   * validates the rows one by one, not their range, so that inserts, which maintain the change,
   * cannot starve it.
   */
  private byte[] backfillRows(
      SchemaEditor editor, Declaration declaration, KeyRange range, int rowCount, boolean isRetry) {
    Transaction transaction = editor.getTransaction();
    TableDefinition table = declaration.getTable(editor);
    var codec = new RowCodec(table);
    PendingChange change = declaration.change;
    var planner = new TablePlanner(editor.getCatalog());
    TableWriter writer = planner.createWriter(change.getWrittenTable(table), false);
    try (Frame frame = editor.createFrame(planner);
        KeyValueIterator iterator =
            isRetry ? transaction.scanUntracked(range, false) : transaction.scan(range, false)) {
      for (int i = 0; iterator.advance(); i++) {
        if (i == rowCount) {
          return iterator.getKey();
        }
        if (isRetry) {
          transaction.get(iterator.getKey());
        }
        byte[] key = iterator.getKey();
        change.processRow(writer, frame, key, codec.decodeRow(key, iterator.getValue()));
        frame.runDeferredActions();
      }
    }
    return range.end();
  }

  /**
   * Runs {@code step} in a transaction that commits only while the session has its advisory locks.
   */
  private <T> T runStep(Function<SchemaEditor, T> step) {
    long stepNumber = stepCount.incrementAndGet();
    Function<Transaction, T> body =
        transaction -> {
          transactionsByStep.put(stepNumber, transaction);
          if (context.getLockTimeout().isPresent()) {
            transaction.setLockTimeout(context.getLockTimeout());
          }
          context.getAdvisoryLocks().addFence(transaction);
          return step.apply(createEditor(transaction));
        };
    try {
      // Others can wait for this session only through its advisory locks.
      return context.getLockTimeout().isEmpty() && context.getAdvisoryLocks().hasStoredLocks()
          ? InternalTransactions.runWithProtectionTimeout(
              services.transactionManager(), context.getUserName(), context::findInterruption, body)
          : InternalTransactions.run(
              services.transactionManager(),
              context.getUserName(),
              context::findInterruption,
              body);
    } finally {
      transactionsByStep.remove(stepNumber);
    }
  }

  private SchemaEditor createEditor(Transaction transaction) {
    return new SchemaEditor(transaction, context, services);
  }
}
