package io.turnstile.sql.ddl;

import io.turnstile.log.RowChanges;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.Acl;
import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.access.PrivilegeChecker;
import io.turnstile.sql.access.Requirement;
import io.turnstile.sql.access.Securable;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.CatalogEntry;
import io.turnstile.sql.catalog.CounterAllocator;
import io.turnstile.sql.catalog.EnumDefinition;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.NameResolver;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.Schema;
import io.turnstile.sql.catalog.SchemaObject;
import io.turnstile.sql.catalog.Schemas;
import io.turnstile.sql.catalog.SequenceDefinition;
import io.turnstile.sql.catalog.TableBuilder;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.ViewDefinition;
import io.turnstile.sql.encoding.RowCodec;
import io.turnstile.sql.executor.TableWriter;
import io.turnstile.sql.expression.DeferredActions;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.RowExpression;
import io.turnstile.sql.expression.SequenceAccess;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.parser.SchemaStatement.ObjectType;
import io.turnstile.sql.parser.StoredText;
import io.turnstile.sql.planner.ExpressionResolver;
import io.turnstile.sql.planner.LiteralContext;
import io.turnstile.sql.planner.TablePlanner;
import io.turnstile.sql.replication.CountedTable;
import io.turnstile.sql.subscription.MigrationFence;
import io.turnstile.sql.type.TimeZoneDatabase;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.Transaction;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The steps that schema changes share, within one transaction. */
public final class SchemaEditor {
  /** Visits a row of a table; {@code writer} and {@code frame} belong to the changed table. */
  interface RowVisitor {
    void visit(TableWriter writer, Frame frame, byte[] key, @Nullable Object[] row);
  }

  private final Transaction transaction;
  private final ExecutionContext context;
  private final EngineServices services;
  private final Catalog catalog;
  private @Nullable PrivilegeChecker checker;

  public SchemaEditor(Transaction transaction, ExecutionContext context, EngineServices services) {
    this.transaction = transaction;
    this.context = context;
    this.services = services;
    this.catalog = new Catalog(transaction);
  }

  Catalog getCatalog() {
    return catalog;
  }

  /** Returns the resolver of the names in this session's statement. */
  NameResolver getNames() {
    return getChecker().createResolver(catalog, context.getSearchPath());
  }

  PrivilegeChecker getChecker() {
    if (checker == null) {
      checker = services.access().createStrictChecker(transaction, context.getIdentity());
    }
    return checker;
  }

  /** Runs {@code action}, whose expressions have only the privileges of the table's owner. */
  void runAsOwner(TableDefinition table, Runnable action) {
    // The statement's own checker is created with its user.
    var _ = getChecker();
    context.runAsOwner(Acl.readOwner(transaction, table), action);
  }

  /** Returns whether the cluster has finalized the upgrade to {@code version}. */
  boolean isActive(ClusterVersion version) {
    return services.transactionManager().getVersionGate().isActive(version);
  }

  ExecutionContext getContext() {
    return context;
  }

  Schema getSchema(ObjectName name) {
    return Schemas.getSchema(transaction, name.schemaName());
  }

  /** An index has the owner of its table. */
  Securable getSecurable(CatalogEntry entry) {
    return Securable.of(
        entry instanceof CatalogEntry.IndexName index
            ? catalog.getTable(index.tableName())
            : (SchemaObject) entry);
  }

  /** Requires the privilege to create an object in the schema of {@code name}. */
  void authorizeCreation(ObjectName name) {
    if (!getChecker().getPrincipal().isSuperuser()) {
      getChecker().require(Requirement.of(Securable.of(getSchema(name)), Privilege.CREATE));
    }
  }

  /** Deletes the entry of a table, view, sequence or enum, and its privileges. */
  void deleteObject(ObjectName name) {
    if (catalog.findEntry(name) instanceof SchemaObject object) {
      Acl.delete(transaction, object.id());
    }
    catalog.deleteEntry(name);
  }

  /**
   * Returns what {@code name} stands for in a statement on {@code type}. It can have another type.
   */
  Optional<CatalogEntry> findEntry(ObjectType type, QualifiedName name) {
    return type == ObjectType.TYPE ? getNames().findType(name) : getNames().findRelation(name);
  }

  /**
   * Returns the expression {@code text} of this session's statement with the names of stored text.
   */
  String resolveNames(String text) {
    return StoredText.ofExpression(text).resolveNames(getNames()::resolveUse);
  }

  /** Returns the name of a new object. */
  ObjectName resolveNewName(QualifiedName name) {
    var newName = new ObjectName(getNames().chooseSchema(name).name(), name.name());
    authorizeCreation(newName);
    return newName;
  }

  Transaction getTransaction() {
    return transaction;
  }

  String getUserName() {
    return context.getUserName();
  }

  long allocateId() {
    return services.counters().allocateObjectId(context);
  }

  /** Returns how many numbers of a counter any node can have used. */
  long countUsedNumbers(long counterId) {
    return services.counters().countUsedNumbers(counterId, transaction, context);
  }

  void fenceSequence(SequenceDefinition sequence, SequenceDefinition changed) {
    new SequenceAccess(transaction, services, context, context.getSearchPath())
        .fenceChange(sequence, changed);
  }

  TimeZoneDatabase readTimeZones() {
    return services.timeZones().read(transaction);
  }

  void recordSuccessor(long counterId, long successorId) {
    CounterAllocator.recordSuccessor(counterId, successorId, transaction);
  }

  Frame createFrame(TablePlanner planner) {
    Frame frame =
        planner.createFrame(
            transaction, context, services, DeferredActions.createForSchemaChange());
    frame.getWrites().omitRowChanges();
    return frame;
  }

  LiteralContext getLiteralContext() {
    return LiteralContext.ofTimeZone(context.getTimeZone());
  }

  /** Returns the resolver of the expressions in this session's statement. */
  ExpressionResolver getResolver() {
    return new ExpressionResolver(catalog, getLiteralContext());
  }

  void resetConstraintMode(ObjectName tableName, String name) {
    context.getDeferredConstraints().resetMode(tableName, name);
  }

  void renameTableOfPendingChecks(ObjectName oldName, ObjectName newName) {
    context.getDeferredConstraints().renameTable(oldName, newName);
  }

  void renameConstraintOfPendingChecks(ObjectName tableName, String oldName, String newName) {
    context.getDeferredConstraints().renameForeignKey(tableName, oldName, newName);
  }

  void removePendingChecks(ObjectName tableName, TableDefinition.ForeignKey foreignKey) {
    context.getDeferredConstraints().removeViolations(tableName, foreignKey);
  }

  /** Closes the new table or sequence {@code name}, if it belongs to a migration that follows. */
  void applyMigrationFence(ObjectName name) {
    if (isActive(ClusterVersion.SECOND)) {
      MigrationFence.findFence(getTransaction(), catalog, name)
          .ifPresent(
              fence -> {
                fence.closeObject(name);
                sendNotice("\"" + name + "\" rejects writes until the migration's cutover");
              });
    }
  }

  void sendNotice(String message) {
    context.sendNotice(message);
  }

  /**
   * Returns the object {@code name}, which must be of {@code type}; null if {@code isIfExists}
   * skips it.
   */
  @Nullable CatalogEntry findObject(ObjectType type, QualifiedName name, boolean isIfExists) {
    CatalogEntry entry = findEntry(type, name).orElse(null);
    if (entry == null) {
      SqlException error =
          getNames()
              .createUndefined(
                  name,
                  type == ObjectType.INDEX || type == ObjectType.TYPE
                      ? SqlState.UNDEFINED_OBJECT
                      : SqlState.UNDEFINED_TABLE,
                  type.getKeyword());
      failUnless(isIfExists, error.getState(), error.getMessage());
    } else if (getObjectType(entry) != type) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not of type " + type.getKeyword());
    }
    return entry;
  }

  /**
   * Like {@link #findObject}, but {@code ALTER TABLE} and {@code ALTER INDEX} take any relation.
   */
  @Nullable CatalogEntry findAlteredObject(
      ObjectType type, QualifiedName name, boolean isIfExists) {
    if (type != ObjectType.TABLE && type != ObjectType.INDEX) {
      return findObject(type, name, isIfExists);
    }
    CatalogEntry entry = getNames().findRelation(name).orElse(null);
    if (entry == null) {
      SqlException error = getNames().createUndefined(name, SqlState.UNDEFINED_TABLE, "relation");
      failUnless(isIfExists, error.getState(), error.getMessage());
    }
    return entry;
  }

  static ObjectType getObjectType(CatalogEntry entry) {
    return switch (entry) {
      case TableDefinition _ -> ObjectType.TABLE;
      case CatalogEntry.IndexName _ -> ObjectType.INDEX;
      case SequenceDefinition _ -> ObjectType.SEQUENCE;
      case ViewDefinition _ -> ObjectType.VIEW;
      case EnumDefinition _ -> ObjectType.TYPE;
    };
  }

  /** Fails if writes to {@code tableName} have left checks that await the commit. */
  void requireNoPendingChecksOfWrites(ObjectName tableName) {
    if (context.getDeferredConstraints().hasPendingChecksOfWrites(tableName)) {
      throw createPendingChecksError(tableName);
    }
  }

  private static SqlException createPendingChecksError(ObjectName tableName) {
    return new SqlException(
        SqlState.OBJECT_IN_USE,
        "cannot change table \"" + tableName + "\" because it has pending trigger events");
  }

  /** Changes the stored expressions that use {@code name}; an unchanged table is not written. */
  void replaceExpressions(ObjectName name, UnaryOperator<String> change) {
    for (TableDefinition table : catalog.listReferrers(name, TableDefinition.class)) {
      if (!TableBuilder.modify(table, builder -> builder.replaceExpressions(change))
          .equals(table.withPendingIndexes(List.of()))) {
        modifyTable(table.fullName(), builder -> builder.replaceExpressions(change));
      }
    }
  }

  TableDefinition modifyTable(ObjectName name, Consumer<TableBuilder> change) {
    TableDefinition table = TableBuilder.modify(catalog.getTable(name), change);
    catalog.putEntry(table);
    return table;
  }

  /** Throws an error, or only reports it if {@code IF [NOT] EXISTS} was given. */
  void failUnless(boolean shouldSkip, SqlState state, String message) {
    if (!shouldSkip) {
      throw new SqlException(state, message);
    }
    context.sendNotice(message + ", skipping");
  }

  /** Returns whether {@code name} is free; if not, {@code isIfNotExists} prevents the error. */
  boolean checkNameIsFree(ObjectName name, boolean isIfNotExists) {
    boolean isFree = catalog.findEntry(name) == null;
    if (!isFree) {
      failUnless(
          isIfNotExists,
          SqlState.DUPLICATE_TABLE,
          "relation \"" + name.name() + "\" already exists");
    }
    return isFree;
  }

  /**
   * Returns PostgreSQL's default name, such as {@code orders_email_key}, numbered if it is used.
   */
  String chooseName(TableDefinition table, List<String> columnNames, String suffix) {
    for (int number = 0; ; number++) {
      String ending = "_" + suffix + (number == 0 ? "" : number);
      String tablePart = table.name();
      String columnPart = columnNames.isEmpty() ? "" : "_" + String.join("_", columnNames);
      while (!Identifiers.isWithinLimit(tablePart + columnPart + ending)) {
        if (tablePart.length() >= columnPart.length()) {
          tablePart = tablePart.substring(0, tablePart.offsetByCodePoints(tablePart.length(), -1));
        } else {
          columnPart =
              columnPart.substring(0, columnPart.offsetByCodePoints(columnPart.length(), -1));
        }
      }
      String name = tablePart + columnPart + ending;
      if (!table.hasConstraint(name)
          && catalog.findEntry(table.fullName().withName(name)) == null) {
        return name;
      }
    }
  }

  long countEntries(IndexDefinition index) {
    long entryCount = 0;
    try (KeyValueIterator iterator = transaction.scan(index.getKeyRange(), false)) {
      for (; iterator.advance(); entryCount++) {
        context.checkCancellation();
      }
    }
    return entryCount;
  }

  /** Visits the rows of {@code table} and then runs the deferred checks. */
  void visitRows(TableDefinition table, RowVisitor visitor) {
    visitRows(table, table, new TablePlanner(catalog), visitor);
  }

  private void visitRows(
      TableDefinition storedTable,
      TableDefinition writtenTable,
      TablePlanner planner,
      RowVisitor visitor) {
    // Under steady writes, an unlocked scan would never commit.
    context.await(
        transaction.lockRelations(
            storedTable.indexes().stream()
                .map(IndexDefinition::relationId)
                .collect(Collectors.toSet())));
    long changeCount = transaction.getChangeCount();
    visitRowsWithoutLocks(storedTable, writtenTable, planner, visitor);
    transaction.setChangeCount(changeCount);
  }

  /** For a transaction that only reads, and therefore cannot conflict. */
  void visitRowsWithoutLocks(
      TableDefinition storedTable,
      TableDefinition writtenTable,
      TablePlanner planner,
      RowVisitor visitor) {
    var codec = new RowCodec(storedTable);
    TableWriter writer =
        planner.createWriter(writtenTable.retainConstraints(writtenTable::isValidated), false);
    try (Frame frame = createFrame(planner);
        KeyValueIterator iterator = transaction.scan(codec.getPrimaryIndex().getRange(), false)) {
      while (iterator.advance()) {
        frame.countRow();
        visitor.visit(
            writer,
            frame,
            iterator.getKey(),
            codec.decodeRow(iterator.getKey(), iterator.getValue()));
      }
      frame.runDeferredActions();
    }
  }

  /**
   * Stores {@code changedTable} and copies the rows of {@code oldTable} to it, under new relation
   * IDs. Columns that only {@code changedTable} has get their defaults.
   */
  void rewriteTable(TableDefinition oldTable, TableDefinition changedTable) {
    rewriteTable(oldTable, changedTable, new TablePlanner(catalog), Map.of());
  }

  /** Also computes the columns in {@code conversions}, which {@code planner} has bound. */
  void rewriteTable(
      TableDefinition oldTable,
      TableDefinition changedTable,
      TablePlanner planner,
      Map<Integer, RowExpression> conversions) {
    TableDefinition newTable = assignNewRelationIds(changedTable);
    Map<Integer, RowExpression> newValues = new TreeMap<>(conversions);
    for (int i = 0; i < newTable.columns().size(); i++) {
      if (i >= oldTable.columns().size() || !newTable.columns().get(i).isStored()) {
        newValues.put(i, RowExpression.ofConstant(planner.bindDefault(newTable.columns().get(i))));
      }
    }
    visitRows(
        oldTable,
        newTable.retainConstraints(name -> isAnyColumnUsed(newTable, name, conversions.keySet())),
        planner,
        (writer, frame, _, oldRow) -> {
          @Nullable Object[] row = Arrays.copyOf(oldRow, newTable.columns().size());
          newValues.forEach(
              (columnIndex, value) -> row[columnIndex] = value.evaluate(frame, oldRow));
          writer.completeRow(frame, row, oldTable.columns().size());
          writer.insertRow(frame, row);
        });
    deleteAllRows(oldTable);
  }

  /** Deletes the rows and the index entries of {@code table}. */
  void deleteAllRows(TableDefinition table) {
    table.indexes().forEach(catalog::deleteIndexEntries);
    transaction.countRowChange(CountedTable.encodeTable(table), RowChanges.CountKind.CLEAR);
  }

  private static boolean isAnyColumnUsed(
      TableDefinition table, String constraintName, Set<Integer> columnIndexes) {
    return table
            .findForeignKey(constraintName)
            .filter(key -> !Collections.disjoint(key.columnIndexes(), columnIndexes))
            .isPresent()
        || table.checks().stream()
            .filter(check -> check.name().equals(constraintName))
            .anyMatch(
                check ->
                    columnIndexes.stream()
                        .anyMatch(i -> ColumnChanges.isColumnUsed(table, check.expression(), i)));
  }

  /** Stores {@code table} without rows. An unfinished index is dropped, which ends its build. */
  TableDefinition assignNewRelationIds(TableDefinition table) {
    table.indexes().stream()
        .filter(index -> !index.isPublished())
        .forEach(index -> catalog.deleteEntry(table.getIndexName(index)));
    TableDefinition newTable =
        TableBuilder.modify(
            table,
            builder -> {
              table.indexes().stream()
                  .filter(index -> !index.isPublished())
                  .forEach(builder::removeIndex);
              builder.indexes().replaceAll(index -> index.withRelationId(allocateId()));
            });
    catalog.putEntry(newTable);
    return newTable;
  }

  /** Fails unless {@code CASCADE} allows dropping {@code dependent} along with {@code dropped}. */
  void requireCascade(boolean isCascade, String dropped, String dependent) {
    if (!isCascade) {
      throw new SqlException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop " + dropped + " because other objects depend on it")
          .withDetail(dependent + " depends on " + dropped)
          .withHint("Use DROP ... CASCADE to drop the dependent objects too.");
    }
    context.sendNotice("drop cascades to " + dependent);
  }
}
