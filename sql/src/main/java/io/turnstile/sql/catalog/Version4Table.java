package io.turnstile.sql.catalog;

import java.util.List;
import java.util.Optional;

/**
 * A table of catalog versions 2 to 4. Version 3 ends before {@code keyUses}, and version 2 before
 * {@code unvalidatedConstraints}. Declaration order is the format.
 */
public record Version4Table(
    ObjectName name,
    long id,
    List<ColumnDefinition> columns,
    List<Index> indexes,
    List<TableDefinition.Check> checks,
    List<TableDefinition.ForeignKey> foreignKeys,
    List<ObjectName> referencingTableNames,
    List<Comment> comments,
    List<TableDefinition.UnvalidatedConstraint> unvalidatedConstraints,
    List<Index> pendingIndexes,
    List<TableDefinition.KeyUse> keyUses,
    List<Long> staleIndexIds) {

  /** An index, whose entries have {@link IndexLayout#VERSION_1}. */
  public record Index(
      long relationId,
      String name,
      IndexDefinition.Kind kind,
      List<Integer> columnIndexes,
      Optional<String> predicate,
      boolean isPublished,
      List<IndexDefinition.ColumnOptions> columnOptions) {
    IndexDefinition upgrade(boolean isStale) {
      return new IndexDefinition(
          relationId,
          name,
          kind,
          columnIndexes,
          predicate,
          isPublished,
          columnOptions,
          List.of(),
          isStale ? IndexLayout.STALE : IndexLayout.VERSION_1,
          Optional.empty());
    }
  }

  TableDefinition upgrade() {
    return new TableDefinition(
        name,
        id,
        columns,
        upgradeIndexes(indexes),
        checks,
        foreignKeys,
        referencingTableNames,
        comments,
        unvalidatedConstraints,
        upgradeIndexes(pendingIndexes),
        keyUses,
        TableReplication.DEFAULT);
  }

  private List<IndexDefinition> upgradeIndexes(List<Index> list) {
    return list.stream()
        .map(index -> index.upgrade(staleIndexIds.contains(index.relationId)))
        .toList();
  }
}
