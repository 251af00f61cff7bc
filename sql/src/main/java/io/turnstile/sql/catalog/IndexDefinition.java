package io.turnstile.sql.catalog;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The primary key or a secondary index.
 *
 * @param relationId the first component of its keys
 * @param name empty for the hidden key of a table without a primary key
 * @param columnIndexes indexes into {@link TableDefinition#columns}
 * @param predicate the SQL text of a partial index's condition
 * @param columnOptions one for each column, or none if all have the defaults
 * @param isPublished false while a build runs: writers maintain the index, and readers ignore it
 * @param includedColumnIndexes the {@code INCLUDE} columns
 * @param build present while an online build runs
 */
public record IndexDefinition(
    long relationId,
    String name,
    Kind kind,
    List<Integer> columnIndexes,
    Optional<String> predicate,
    boolean isPublished,
    List<ColumnOptions> columnOptions,
    List<Integer> includedColumnIndexes,
    IndexLayout layout,
    Optional<Build> build) {

  /**
   * The entries that an online build writes, and that writers maintain.
   *
   * @param relationId that of the index if it is unpublished; otherwise its entries will be
   *     replaced
   * @param deletionLogId the relation in which writers record the entries that they remove or
   *     change
   */
  public record Build(long relationId, IndexLayout layout, long deletionLogId) {}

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
    INDEX;

    public IndexLayout getDefaultLayout() {
      return this == INDEX ? IndexLayout.NON_UNIQUE_KEYS : IndexLayout.UNIQUE_KEYS;
    }
  }

  public boolean isUnique() {
    return kind != Kind.INDEX;
  }

  /** Returns whether this is a unique index with {@code NULLS NOT DISTINCT}. */
  public boolean hasEqualNulls() {
    return layout == IndexLayout.UNIQUE_KEYS_WITH_NULLS;
  }

  /** Returns the layout in which this release would build the index. */
  public IndexLayout getDefaultLayout() {
    return hasEqualNulls() ? layout : kind.getDefaultLayout();
  }

  public IndexDefinition withEqualNulls(boolean hasEqualNulls) {
    return hasEqualNulls ? withStorage(relationId, IndexLayout.UNIQUE_KEYS_WITH_NULLS) : this;
  }

  /** Returns whether the entries are the table's rows. */
  public boolean isPrimary() {
    return kind == Kind.ROW_ID || kind == Kind.PRIMARY_KEY;
  }

  public boolean isConstraint() {
    return kind == Kind.PRIMARY_KEY || kind == Kind.UNIQUE_CONSTRAINT;
  }

  /** Returns this index with other entries, and without a build. */
  public IndexDefinition withStorage(long newRelationId, IndexLayout newLayout) {
    return copy(newRelationId, name, predicate, isPublished, newLayout, Optional.empty());
  }

  /** Returns this index with other entries, which will be written in the default layout. */
  public IndexDefinition withRelationId(long newRelationId) {
    return withStorage(newRelationId, getDefaultLayout());
  }

  public IndexDefinition withBuild(Optional<Build> newBuild) {
    return copy(relationId, name, predicate, isPublished, layout, newBuild);
  }

  /** Returns this index as it will be once it is published, with the entries of any build. */
  public IndexDefinition toBuilt() {
    return copy(
        build.map(Build::relationId).orElse(relationId),
        name,
        predicate,
        true,
        build.map(Build::layout).orElse(layout),
        Optional.empty());
  }

  public IndexDefinition withName(String newName) {
    return copy(relationId, newName, predicate, isPublished, layout, build);
  }

  public IndexDefinition withPredicate(Optional<String> newPredicate) {
    return copy(relationId, name, newPredicate, isPublished, layout, build);
  }

  /** Returns the key columns, then the {@code INCLUDE} columns. */
  public List<Integer> listAllColumnIndexes() {
    return Stream.concat(columnIndexes.stream(), includedColumnIndexes.stream()).toList();
  }

  public ColumnOptions getColumnOptions(int position) {
    return columnOptions.isEmpty() ? ColumnOptions.DEFAULTS : columnOptions.get(position);
  }

  /** Returns the relations of this index and of its build. */
  public List<Long> listRelationIds() {
    return build
        .map(
            other ->
                Stream.of(relationId, other.relationId, other.deletionLogId).distinct().toList())
        .orElse(List.of(relationId));
  }

  public KeyRange getKeyRange() {
    return KeyRange.ofPrefix(KeyLayout.startKey(relationId).toByteArray());
  }

  public long getOid() {
    return SchemaObject.toOid(relationId) + 1;
  }

  public IndexDefinition toUnpublished() {
    return copy(relationId, name, predicate, false, layout, build);
  }

  private IndexDefinition copy(
      long newRelationId,
      String newName,
      Optional<String> newPredicate,
      boolean newIsPublished,
      IndexLayout newLayout,
      Optional<Build> newBuild) {
    return new IndexDefinition(
        newRelationId,
        newName,
        kind,
        columnIndexes,
        newPredicate,
        newIsPublished,
        columnOptions,
        includedColumnIndexes,
        newLayout,
        newBuild);
  }
}
