package io.turnstile.sql.catalog;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import java.util.List;
import java.util.Optional;

/**
 * The primary key or a secondary index.
 *
 * @param relationId the first component of its keys
 * @param name empty for the hidden key of a table without a primary key
 * @param columnIndexes indexes into {@link TableDefinition#columns}
 * @param predicate the SQL text of a partial index's condition
 * @param columnOptions one for each column, or none if all have the defaults
 * @param isPublished false while a build runs: writers maintain the index, and readers ignore it
 */
public record IndexDefinition(
    long relationId,
    String name,
    Kind kind,
    List<Integer> columnIndexes,
    Optional<String> predicate,
    boolean isPublished,
    List<ColumnOptions> columnOptions) {

  /** How one column was declared. Only the catalogs show it: all indexes are stored alike. */
  public record ColumnOptions(
      Optional<String> operatorClass, boolean isDescending, boolean isNullsFirst) {
    public static final ColumnOptions DEFAULTS = new ColumnOptions(Optional.empty(), false, false);

    /** The classes of {@code varchar} are aliases of those of {@code text}. */
    public boolean hasOperatorClass(String name) {
      return operatorClass
          .orElse("")
          .replace("varchar", "text")
          .equals(name.replace("varchar", "text"));
    }
  }

  /** How the index was declared. */
  public enum Kind {
    ROW_ID,
    PRIMARY_KEY,
    UNIQUE_CONSTRAINT,
    UNIQUE_INDEX,
    INDEX
  }

  public boolean isUnique() {
    return kind != Kind.INDEX;
  }

  /** Returns whether the entries are the table's rows. */
  public boolean isPrimary() {
    return kind == Kind.ROW_ID || kind == Kind.PRIMARY_KEY;
  }

  public boolean isConstraint() {
    return kind == Kind.PRIMARY_KEY || kind == Kind.UNIQUE_CONSTRAINT;
  }

  public IndexDefinition withRelationId(long newRelationId) {
    return new IndexDefinition(
        newRelationId, name, kind, columnIndexes, predicate, isPublished, columnOptions);
  }

  public IndexDefinition withName(String newName) {
    return new IndexDefinition(
        relationId, newName, kind, columnIndexes, predicate, isPublished, columnOptions);
  }

  public IndexDefinition withPredicate(Optional<String> newPredicate) {
    return new IndexDefinition(
        relationId, name, kind, columnIndexes, newPredicate, isPublished, columnOptions);
  }

  public ColumnOptions getColumnOptions(int position) {
    return columnOptions.isEmpty() ? ColumnOptions.DEFAULTS : columnOptions.get(position);
  }

  public KeyRange getKeyRange() {
    return KeyRange.ofPrefix(KeyLayout.startKey(relationId).toByteArray());
  }

  public long getOid() {
    return SchemaObject.toOid(relationId) + 1;
  }

  public IndexDefinition toPublished() {
    return new IndexDefinition(
        relationId, name, kind, columnIndexes, predicate, true, columnOptions);
  }

  public IndexDefinition toUnpublished() {
    return new IndexDefinition(
        relationId, name, kind, columnIndexes, predicate, false, columnOptions);
  }
}
