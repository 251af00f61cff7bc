package io.turnstile.sql.ddl;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.IndexLayout;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.encoding.IndexCodec;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.sql.planner.TablePlanner;
import io.turnstile.storage.KeyValueIterator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rebuild of one index that is stale, or unique with the primary key in its keys. Queries and
 * constraints use the old entries until the new ones are published. See journal/index-layouts.md.
 *
 * <p>A unique index gets {@link IndexLayout#UNIQUE_KEYS} only from entries that prove it free of
 * duplicates. A stale one is therefore rebuilt twice, and one with duplicates keeps its layout, so
 * that no stored row is lost or hidden.
 *
 * @param relationId that of the index's present entries
 */
record IndexUpgrade(long tableId, ObjectName tableName, long relationId, boolean isStale) {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexUpgrade.class);

  /** Returns the upgrades that no build has begun. Those of stale indexes come first. */
  static List<IndexUpgrade> listUpgrades(Catalog catalog) {
    List<IndexUpgrade> upgrades = new ArrayList<>();
    for (TableDefinition table : catalog.listTables()) {
      for (IndexDefinition index : table.indexes()) {
        if (hasOtherLayout(index)) {
          boolean isStale = isStale(catalog, table, index);
          if (isStale || index.isUnique()) {
            upgrades.add(
                new IndexUpgrade(table.id(), table.fullName(), index.relationId(), isStale));
          }
        }
      }
    }
    upgrades.sort(Comparator.comparing(upgrade -> !upgrade.isStale));
    return upgrades;
  }

  /** Logs the checks that an upgrade has marked as not validated. */
  static void logUnvalidatedChecks(Catalog catalog) {
    for (TableDefinition table : catalog.listTables()) {
      for (TableDefinition.UnvalidatedConstraint check : table.unvalidatedConstraints()) {
        if (check.isUpgraded()) {
          LOGGER.warn(
              "A check constraint was evaluated differently before an upgrade, so stored rows can violate it; find them with: ALTER TABLE {} VALIDATE CONSTRAINT {}",
              table.fullName().formatStored(),
              Identifiers.quoteIfNeeded(check.name()));
        }
      }
    }
  }

  private static boolean hasOtherLayout(IndexDefinition index) {
    return !index.isPrimary()
        && index.isPublished()
        && index.build().isEmpty()
        && index.layout() != index.getDefaultLayout();
  }

  private static boolean isStale(Catalog catalog, TableDefinition table, IndexDefinition index) {
    try {
      return new TablePlanner(catalog).bindIndex(table, index).isStale();
    } catch (SqlException e) {
      // Only an earlier release could bind its text, and the rebuild reports that error.
      e.rethrowIfTransient();
      return true;
    }
  }

  private Optional<IndexDefinition> findIndex(TableDefinition table) {
    return table.indexes().stream()
        .filter(index -> index.relationId() == relationId && hasOtherLayout(index))
        .findAny();
  }

  /**
   * Returns the layout of the rebuild, or empty if none is needed or possible. The index refuses
   * new duplicates, so the result stays valid. Reads the whole index if that is unique.
   */
  Optional<IndexLayout> chooseLayout(SchemaEditor editor) {
    TableDefinition table =
        Declaration.findTable(editor.getCatalog(), tableId, tableName).orElse(null);
    IndexDefinition index = table == null ? null : findIndex(table).orElse(null);
    if (table == null || index == null) {
      return Optional.empty();
    }
    if (isStale) {
      return Optional.of(IndexLayout.NON_UNIQUE_KEYS);
    }
    if (!hasDuplicates(editor, new IndexCodec(table, index))) {
      return Optional.of(IndexLayout.UNIQUE_KEYS);
    }
    logDuplicates(table, index);
    return Optional.empty();
  }

  private static boolean hasDuplicates(SchemaEditor editor, IndexCodec codec) {
    try (KeyValueIterator entries = editor.getTransaction().scan(codec.getRange(), false)) {
      for (byte[] previousKey = null; entries.advance(); previousKey = entries.getKey()) {
        if (previousKey != null && codec.isDuplicate(previousKey, entries.getKey())) {
          return true;
        }
      }
    }
    return false;
  }

  private static void logDuplicates(TableDefinition table, IndexDefinition index) {
    String keys =
        index.columnIndexes().stream()
            .map(table.columns()::get)
            .map(
                column ->
                    column.isVisible()
                        ? Identifiers.quoteIfNeeded(column.name())
                        : column.expression().orElseThrow())
            .collect(Collectors.joining(", "));
    LOGGER.warn(
        "Unique index={} has duplicates that an earlier release admitted; find them with: SELECT {} FROM {} WHERE ({}) IS NOT NULL{} GROUP BY {} HAVING count(*) > 1",
        index.name(),
        keys,
        table.fullName().formatStored(),
        keys,
        index.predicate().map(text -> " AND (" + text + ")").orElse(""),
        keys);
  }

  /** Returns empty if the index has been dropped, or another node has begun its rebuild. */
  Optional<Declaration> declareRebuild(SchemaEditor editor, IndexLayout layout) {
    return Declaration.findTable(editor.getCatalog(), tableId, tableName)
        .flatMap(
            table ->
                findIndex(table)
                    .map(
                        index ->
                            PendingIndex.declareRebuild(editor, table.fullName(), index, layout))
                    .map(change -> new Declaration(table, change)));
  }
}
