package io.turnstile.sql.ddl;

import io.turnstile.log.KeyRange;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.encoding.IndexCodec;
import io.turnstile.sql.encoding.KeyCodec;
import io.turnstile.sql.encoding.RowCodec;
import io.turnstile.sql.subscription.SubscriptionStore;
import io.turnstile.sql.type.OutputStyle;
import io.turnstile.sql.type.Strings;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.snapshot.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the tables of a snapshot without a transaction, and renders keys and rows that may be
 * damaged. Not thread-safe; all methods block.
 */
public final class StoredTables {
  public static final KeyRange CATALOG_RANGE = Keys.getRelationRange(Catalog.RELATION_ID);

  private static final int MAX_SHOWN_BYTES = 200;

  /** Identifies a table across snapshots. */
  public record TableReference(ObjectName name, long id) {}

  private record Relation(TableDefinition table, IndexDefinition index) {}

  private final Snapshot snapshot;
  private final Map<Long, Optional<Relation>> relationsById = new HashMap<>();

  public StoredTables(Snapshot snapshot) {
    this.snapshot = snapshot;
  }

  /** Returns the tables that have a secondary index. */
  public List<TableReference> listIndexedTables() {
    List<TableReference> references = new ArrayList<>();
    visitTables(
        table -> {
          if (table.indexes().size() > 1) {
            references.add(new TableReference(table.fullName(), table.id()));
          }
        });
    return references;
  }

  /** Follows a rename. Returns empty if the table has been dropped. */
  public Optional<TableDefinition> findTable(TableReference reference) {
    byte[] value = snapshot.get(Catalog.encodeKey(reference.name()));
    if (value != null
        && Catalog.decodeEntry(value) instanceof TableDefinition table
        && table.id() == reference.id()) {
      return Optional.of(table);
    }
    return searchTables(table -> table.id() == reference.id());
  }

  /** Returns the table or index and the key's values, or what is known of them. */
  public String describeKey(byte[] key) {
    Relation relation = findRelation(key).orElse(null);
    if (relation == null) {
      return "key " + formatHex(key);
    }
    TableDefinition table = relation.table();
    String name =
        relation.index().isPrimary()
            ? "table " + table.fullName()
            : "index " + table.getIndexName(relation.index());
    var codec = new IndexCodec(table, relation.index());
    var row = new Object[table.columns().size()];
    var isNeeded = new boolean[row.length];
    Arrays.fill(isNeeded, true);
    try {
      List<Integer> components = IntStream.range(0, codec.countKeyComponents(key)).boxed().toList();
      if (components.stream().map(codec::getType).allMatch(KeyCodec::isDecodable)) {
        codec.decodeKey(key, isNeeded, row, 0);
        return name
            + " "
            + formatValues(table, components.stream().map(codec::getColumnIndex).toList(), row);
      }
    } catch (RuntimeException _) {
      // It is damaged, or the bound of a range.
    }
    return name + " key " + formatHex(key);
  }

  /** Returns the row, or the bytes of a value that is none. */
  public String describeValue(byte[] key, byte[] value) {
    if (Keys.getRelationId(key) == SubscriptionStore.RELATION_ID) {
      // It can have a password.
      return "a subscription record of sizeBytes=" + value.length;
    }
    Relation relation = findRelation(key).orElse(null);
    if (relation != null && relation.index().isPrimary()) {
      TableDefinition table = relation.table();
      try {
        return formatValues(
            table, table.getVisibleColumnIndexes(), new RowCodec(table).decodeRow(key, value));
      } catch (RuntimeException _) {
        return "undecodable bytes " + formatHex(value);
      }
    }
    return value.length == 0 ? "present" : "bytes " + formatHex(value);
  }

  private Optional<Relation> findRelation(byte[] key) {
    return relationsById.computeIfAbsent(Keys.getRelationId(key), this::searchCatalog);
  }

  private Optional<Relation> searchCatalog(long relationId) {
    Predicate<IndexDefinition> hasId = index -> index.relationId() == relationId;
    try {
      return searchTables(table -> table.indexes().stream().anyMatch(hasId))
          .flatMap(
              table ->
                  table.indexes().stream()
                      .filter(hasId)
                      .findAny()
                      .map(index -> new Relation(table, index)));
    } catch (RuntimeException _) {
      // The catalog itself can be what is damaged.
      return Optional.empty();
    }
  }

  private Optional<TableDefinition> searchTables(Predicate<TableDefinition> condition) {
    List<TableDefinition> matches = new ArrayList<>();
    visitTables(
        table -> {
          if (condition.test(table)) {
            matches.add(table);
          }
        });
    return matches.stream().findAny();
  }

  private void visitTables(Consumer<TableDefinition> visitor) {
    try (KeyValueIterator entries = snapshot.scan(CATALOG_RANGE, false)) {
      while (entries.advance()) {
        if (Catalog.decodeEntry(entries.getValue()) instanceof TableDefinition table) {
          visitor.accept(table);
        }
      }
    }
  }

  private static String formatValues(
      TableDefinition table, List<Integer> columnIndexes, @Nullable Object[] row) {
    return columnIndexes.stream()
        .map(
            index -> {
              Object value = row[index];
              String text =
                  value == null
                      ? "null"
                      : table
                          .columns()
                          .get(index)
                          .getType()
                          .formatText(value, OutputStyle.CANONICAL);
              String prefix = Strings.truncate(text, MAX_SHOWN_BYTES);
              return prefix.length() < text.length() ? prefix + "..." : text;
            })
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private static String formatHex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes, 0, Math.min(bytes.length, MAX_SHOWN_BYTES))
        + (bytes.length > MAX_SHOWN_BYTES ? "..." : "");
  }
}
