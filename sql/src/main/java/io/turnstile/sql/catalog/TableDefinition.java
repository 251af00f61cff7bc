package io.turnstile.sql.catalog;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.parser.SchemaStatement.Deferral;
import io.turnstile.sql.parser.SchemaStatement.ReferentialAction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A table.
 *
 * @param columns all columns, hidden and dropped ones included
 * @param indexes the primary key or hidden key, then the secondary indexes
 * @param referencingTableNames the tables with a foreign key to this one
 * @param unvalidatedConstraints the checks and foreign keys that older rows may violate
 * @param pendingIndexes while a primary key is added online, what will replace {@code indexes}
 * @param keyUses for foreign keys, and for unique indexes beside a primary key, since catalog
 *     version 4
 */
public record TableDefinition(
    ObjectName fullName,
    long id,
    List<ColumnDefinition> columns,
    List<IndexDefinition> indexes,
    List<Check> checks,
    List<ForeignKey> foreignKeys,
    List<ObjectName> referencingTableNames,
    List<Comment> comments,
    List<UnvalidatedConstraint> unvalidatedConstraints,
    List<IndexDefinition> pendingIndexes,
    List<KeyUse> keyUses,
    TableReplication replication)
    implements CatalogEntry, SchemaObject {
  /** A {@code CHECK} constraint; {@code expression} is SQL text. */
  public record Check(String name, String expression) {
    public Check withExpression(String newExpression) {
      return new Check(name, newExpression);
    }
  }

  /**
   * Decides between a primary key and a unique index on the same columns. As in PostgreSQL, a
   * foreign key uses the primary key if it names no columns, and otherwise the oldest index that
   * fits.
   *
   * @param name of a foreign key or a unique index
   * @param usesPrimaryKey whether the foreign key does, or whether the primary key is older than
   *     the index
   */
  public record KeyUse(String name, boolean isForeignKey, boolean usesPrimaryKey) {}

  /** A foreign key, whose referenced columns are those of a unique index. */
  public record ForeignKey(
      String name,
      List<Integer> columnIndexes,
      ObjectName referencedTableName,
      List<Integer> referencedColumnIndexes,
      ReferentialAction onDelete,
      ReferentialAction onUpdate,
      Deferral deferral) {
    public ForeignKey withNames(String newName, ObjectName newReferencedTableName) {
      return new ForeignKey(
          newName,
          columnIndexes,
          newReferencedTableName,
          referencedColumnIndexes,
          onDelete,
          onUpdate,
          deferral);
    }
  }

  /**
   * {@code id} distinguishes a constraint from one that was dropped and added again, or whose
   * columns changed, during its validation. It also encodes {@link #isProvisional} and {@link
   * #isValidating}.
   */
  public record UnvalidatedConstraint(String name, long id) {
    private static final long VALIDATING_ID_OFFSET = 1L << 62;
    private static final long UPGRADED_ID_OFFSET = 1L << 61;

    /** Stands for the check at {@code checkIndex}, whose meaning an upgrade has changed. */
    static UnvalidatedConstraint createUpgraded(String name, int checkIndex) {
      return new UnvalidatedConstraint(name, UPGRADED_ID_OFFSET + checkIndex);
    }

    public boolean isUpgraded() {
      return id >= UPGRADED_ID_OFFSET && id < VALIDATING_ID_OFFSET;
    }

    /** Returns whether an online change may have checked some of the rows. */
    public boolean isValidating() {
      return isProvisional() || id >= VALIDATING_ID_OFFSET;
    }

    public UnvalidatedConstraint toValidating() {
      return isValidating() ? this : new UnvalidatedConstraint(name, id + VALIDATING_ID_OFFSET);
    }

    /**
     * Returns whether an online change has declared the constraint, and will drop it on failure.
     */
    public boolean isProvisional() {
      return id < 0;
    }
  }

  public static TableDefinition createEmpty(ObjectName fullName, long id) {
    return new TableDefinition(
        fullName,
        id,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        TableReplication.DEFAULT);
  }

  public TableDefinition withName(ObjectName newName) {
    return new TableDefinition(
        newName,
        id,
        columns,
        indexes,
        checks,
        foreignKeys,
        referencingTableNames,
        comments,
        unvalidatedConstraints,
        pendingIndexes,
        keyUses,
        replication);
  }

  @Override
  public TableDefinition withComments(List<Comment> newComments) {
    return new TableDefinition(
        fullName,
        id,
        columns,
        indexes,
        checks,
        foreignKeys,
        referencingTableNames,
        newComments,
        unvalidatedConstraints,
        pendingIndexes,
        keyUses,
        replication);
  }

  public TableDefinition withPendingIndexes(List<IndexDefinition> newIndexes) {
    return new TableDefinition(
        fullName,
        id,
        columns,
        indexes,
        checks,
        foreignKeys,
        referencingTableNames,
        comments,
        unvalidatedConstraints,
        newIndexes,
        keyUses,
        replication);
  }

  public TableDefinition withReplication(TableReplication newReplication) {
    return new TableDefinition(
        fullName,
        id,
        columns,
        indexes,
        checks,
        foreignKeys,
        referencingTableNames,
        comments,
        unvalidatedConstraints,
        pendingIndexes,
        keyUses,
        newReplication);
  }

  /** Returns the table as it will be with its {@link #pendingIndexes}, which must not be empty. */
  public TableDefinition getPendingTable() {
    return TableBuilder.modify(
        this,
        builder -> {
          builder.setPrimaryKey(pendingIndexes.getFirst());
          builder.indexes().clear();
          builder.indexes().addAll(pendingIndexes);
        });
  }

  /** Returns the text of the expressions and the predicate of {@code index}. */
  public Stream<String> listExpressions(IndexDefinition index) {
    return Stream.concat(
        index.columnIndexes().stream()
            .map(columns::get)
            .filter(column -> column.kind() == ColumnDefinition.Kind.INDEX_EXPRESSION)
            .flatMap(column -> column.expression().stream()),
        index.predicate().stream());
  }

  public boolean isValidated(String constraintName) {
    return findUnvalidated(constraintName).isEmpty();
  }

  public boolean isProvisional(String constraintName) {
    return findUnvalidated(constraintName).filter(UnvalidatedConstraint::isProvisional).isPresent();
  }

  /** Returns the primary key that an online change is adding, as an unpublished index. */
  public Optional<IndexDefinition> findPendingPrimaryKey() {
    return pendingIndexes.stream().findFirst().map(IndexDefinition::toUnpublished);
  }

  public Optional<UnvalidatedConstraint> findUnvalidated(String constraintName) {
    return unvalidatedConstraints.stream()
        .filter(constraint -> constraint.name.equals(constraintName))
        .findAny();
  }

  /** Returns the table with only those checks and foreign keys whose name {@code isRetained}. */
  public TableDefinition retainConstraints(Predicate<String> isRetained) {
    return TableBuilder.modify(
        this,
        builder -> {
          builder.checks().removeIf(check -> !isRetained.test(check.name));
          builder.foreignKeys().removeIf(key -> !isRetained.test(key.name));
        });
  }

  public Optional<IndexDefinition> findIndex(String indexName) {
    return indexes.stream().filter(index -> index.name().equals(indexName)).findAny();
  }

  public Optional<ForeignKey> findForeignKey(String constraintName) {
    return foreignKeys.stream()
        .filter(foreignKey -> foreignKey.name.equals(constraintName))
        .findAny();
  }

  public boolean hasConstraint(String constraintName) {
    return checks.stream().anyMatch(check -> check.name.equals(constraintName))
        || findForeignKey(constraintName).isPresent()
        || findIndex(constraintName).filter(IndexDefinition::isConstraint).isPresent();
  }

  /** An index is in the schema of its table. */
  public ObjectName getIndexName(IndexDefinition index) {
    return fullName.withName(index.name());
  }

  public IndexDefinition getPrimaryIndex() {
    return indexes.getFirst();
  }

  public List<Integer> getGeneratedColumnIndexes() {
    return IntStream.range(0, columns.size())
        .filter(i -> columns.get(i).isGenerated())
        .boxed()
        .toList();
  }

  /**
   * Returns the columns of a {@code COPY} with {@code columnNames}, which never has a generated
   * one.
   */
  public List<Integer> getCopiedColumnIndexes(List<String> columnNames) {
    if (columnNames.isEmpty()) {
      return getVisibleColumnIndexes().stream().filter(i -> !columns.get(i).isGenerated()).toList();
    }
    List<Integer> indexes = getColumnIndexes(columnNames);
    for (int index : indexes) {
      if (columns.get(index).isGenerated()) {
        throw new SqlException(
                SqlState.INVALID_COLUMN_REFERENCE,
                "column \"" + columns.get(index).name() + "\" is a generated column")
            .withDetail("Generated columns cannot be used in COPY.");
      }
    }
    return indexes;
  }

  public List<Integer> getVisibleColumnIndexes() {
    return IntStream.range(0, columns.size())
        .filter(i -> columns.get(i).isVisible())
        .boxed()
        .toList();
  }

  /** Returns the index of the column {@code columnName}, or -1. */
  public int findColumnIndex(String columnName) {
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).isVisible() && columns.get(i).name().equals(columnName)) {
        return i;
      }
    }
    return -1;
  }

  public int getColumnIndex(String columnName) {
    int index = findColumnIndex(columnName);
    if (index < 0) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "column \"" + columnName + "\" of relation \"" + name() + "\" does not exist");
    }
    return index;
  }

  /** Resolves a list of distinct column names. */
  public List<Integer> getColumnIndexes(List<String> columnNames) {
    List<Integer> columnIndexes = new ArrayList<>();
    for (String columnName : columnNames) {
      int index = getColumnIndex(columnName);
      if (columnIndexes.contains(index)) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"" + columnName + "\" specified more than once");
      }
      columnIndexes.add(index);
    }
    return columnIndexes;
  }

  /** Returns the names of columns, and the text of index expressions. */
  public List<String> getColumnNames(List<Integer> columnIndexes) {
    return columnIndexes.stream()
        .map(columns::get)
        .map(column -> column.isVisible() ? column.name() : column.expression().orElse(""))
        .toList();
  }

  /** Returns a published, complete, unique index on exactly {@code columnIndexes}, in any order. */
  public Optional<IndexDefinition> findUniqueIndex(List<Integer> columnIndexes) {
    return indexes.stream()
        .filter(index -> index.isUnique() && index.isPublished() && index.predicate().isEmpty())
        .filter(index -> Set.copyOf(index.columnIndexes()).equals(Set.copyOf(columnIndexes)))
        .findFirst();
  }

  /** Returns nothing if {@link #keyUses} has no entry for {@code keyName}. */
  public Optional<Boolean> findPrimaryKeyUse(String keyName, boolean isForeignKey) {
    return keyUses.stream()
        .filter(use -> use.name.equals(keyName) && use.isForeignKey == isForeignKey)
        .map(KeyUse::usesPrimaryKey)
        .findAny();
  }

  /** Like {@link #findUniqueIndex}, without the primary key. */
  public Optional<IndexDefinition> findSecondaryUniqueIndex(List<Integer> columnIndexes) {
    return TableBuilder.modify(this, builder -> builder.indexes().removeFirst())
        .findUniqueIndex(columnIndexes);
  }
}
