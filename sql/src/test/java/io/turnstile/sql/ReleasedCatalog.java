package io.turnstile.sql;

import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Codec;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.CounterAllocator;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.IndexLayout;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableBuilder;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.Version4Table;
import io.turnstile.sql.encoding.IndexCodec.Entry;
import io.turnstile.sql.encoding.RowCodec;
import io.turnstile.sql.executor.BoundIndex;
import io.turnstile.sql.expression.DeferredActions;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.planner.TablePlanner;
import io.turnstile.sql.replication.ReplicationSlots;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.Transaction;
import java.util.List;
import java.util.function.Consumer;

/** Stores a table as a release up to 0.3.1 would have. */
final class ReleasedCatalog {
  private ReleasedCatalog() {}

  static void storeTable(TestDatabase database, String tableName, int formatVersion) {
    storeTable(database, tableName, formatVersion, _ -> {});
  }

  /**
   * Writes the present entries of the indexes in {@link IndexLayout#VERSION_1}, and then the
   * definition after {@code change}, which does not affect those entries.
   */
  static void storeTable(
      TestDatabase database, String tableName, int formatVersion, Consumer<TableBuilder> change) {
    InternalTransactions.run(
        database.getTransactionManager(),
        transaction -> {
          TableDefinition table = new Catalog(transaction).getTable(ObjectName.ofPublic(tableName));
          table.indexes().stream()
              .skip(1)
              .forEach(index -> writeVersion1Entries(database, transaction, table, index));
          transaction.put(
              Catalog.encodeKey(ObjectName.ofPublic(tableName)),
              encodeTable(formatVersion, TableBuilder.modify(table, change)));
          return true;
        });
  }

  private static void writeVersion1Entries(
      TestDatabase database,
      Transaction transaction,
      TableDefinition table,
      IndexDefinition index) {
    var planner = new TablePlanner(new Catalog(transaction));
    BoundIndex target =
        planner.bindIndex(table, index.withStorage(index.relationId(), IndexLayout.VERSION_1));
    var services =
        new EngineServices(
            database.getTransactionManager(),
            new CounterAllocator(database.getTransactionManager()),
            database.getEngine().getTimeZones(),
            database.getEngine().getSpillLimits(),
            ReplicationSlots.NONE,
            database.getEngine().getStatistics(),
            database.getEngine().getAccessControl(),
            (_, _, _, _) -> false);
    var codec = new RowCodec(table);
    transaction.deleteRange(index.getKeyRange());
    try (Frame frame =
            planner.createFrame(
                transaction, database, services, DeferredActions.createForSchemaChange());
        KeyValueIterator rows = transaction.scan(table.getPrimaryIndex().getKeyRange(), false)) {
      while (rows.advance()) {
        Entry entry = target.encodeEntry(frame, codec.decodeRow(rows.getKey(), rows.getValue()));
        if (entry != null) {
          transaction.put(entry.key(), entry.value());
        }
      }
    }
  }

  private static byte[] encodeTable(int formatVersion, TableDefinition table) {
    var value = new BinaryWriter(256);
    value.writeByte(formatVersion);
    value.writeByte(0);
    Codec.derive(Version4Table.class)
        .write(
            new Version4Table(
                table.fullName(),
                table.id(),
                table.columns(),
                table.indexes().stream().map(ReleasedCatalog::toVersion4).toList(),
                table.checks(),
                table.foreignKeys(),
                table.referencingTableNames(),
                table.comments(),
                table.unvalidatedConstraints(),
                List.of(),
                table.keyUses(),
                List.of()),
            value);
    return value.toByteArray();
  }

  private static Version4Table.Index toVersion4(IndexDefinition index) {
    return new Version4Table.Index(
        index.relationId(),
        index.name(),
        index.kind(),
        index.columnIndexes(),
        index.predicate(),
        index.isPublished(),
        index.columnOptions());
  }
}
