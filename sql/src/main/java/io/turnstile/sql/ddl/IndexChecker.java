package io.turnstile.sql.ddl;

import io.turnstile.log.Hashes;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.sql.BackgroundContext;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.encoding.IndexCodec.Entry;
import io.turnstile.sql.executor.BoundIndex;
import io.turnstile.sql.executor.TableWriter;
import io.turnstile.sql.expression.DeferredActions;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.planner.TablePlanner;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.ClientHistory;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.snapshot.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares a table's secondary indexes with its rows. One scan of each adds the hashes of the
 * expected entries to buckets, and subtracts those of the stored ones. Only the entries of a bucket
 * that is not zero are then looked up, in a second scan. Thread-safe.
 */
public final class IndexChecker {
  private static final int BUCKET_COUNT = 4096;
  private static final int MAX_MISMATCH_COUNT = 1024;

  /**
   * The entries that contradict the table.
   *
   * @param entryKeys the first {@code missingEntryCount} are missing or have another value, and the
   *     others have no such row
   * @param rowKeys the rows that those entries stand for
   * @param isTruncated whether there are further entries
   */
  public record Mismatch(
      ObjectName tableName,
      IndexDefinition index,
      List<byte[]> entryKeys,
      int missingEntryCount,
      List<byte[]> rowKeys,
      boolean isTruncated) {}

  private final EngineServices services;

  public IndexChecker(EngineServices services) {
    this.services = services;
  }

  /**
   * Checks the published indexes that are not stale. Blocks.
   *
   * @param cancellationCheck runs periodically, and may throw
   * @return empty if the definition of {@code table} has changed since {@code snapshot}. The caller
   *     must then repeat the check on a newer one.
   */
  public Optional<List<Mismatch>> checkTable(
      Snapshot snapshot, TableDefinition table, Runnable cancellationCheck) {
    // The transaction only supplies the enum labels and time zone rules of index expressions.
    try (Transaction transaction =
        InternalTransactions.await(
            services
                .transactionManager()
                .begin(new Freshness.Strict(), ClientHistory.create(_ -> false)))) {
      // A change of either that affects an index also rewrites the table's definition.
      byte[] definitionKey = Catalog.encodeKey(table.fullName());
      if (!Arrays.equals(snapshot.get(definitionKey), transaction.get(definitionKey))) {
        return Optional.empty();
      }
      var planner = new TablePlanner(new Catalog(transaction));
      TableWriter writer = planner.createWriter(table, false);
      try (Frame frame =
          planner.createFrame(
              transaction,
              new BackgroundContext(services.memoryPool()),
              services,
              DeferredActions.createForSchemaChange())) {
        return Optional.of(
            new TableCheck(snapshot, writer, frame, cancellationCheck).findMismatches());
      }
    }
  }

  private record TableCheck(
      Snapshot snapshot, TableWriter writer, Frame frame, Runnable cancellationCheck) {
    List<Mismatch> findMismatches() {
      List<BoundIndex> indexes = writer.getIndexes().stream().filter(this::isCheckable).toList();
      if (indexes.isEmpty()) {
        return List.of();
      }
      long[][] buckets = new long[indexes.size()][BUCKET_COUNT];
      visitEntries(
          writer.getCodec().getPrimaryIndex().getRange(),
          rows -> {
            @Nullable Object[] row = decodeRow(rows.getKey(), rows.getValue());
            for (int i = 0; row != null && i < indexes.size(); i++) {
              addToBucket(buckets[i], indexes.get(i).encodeEntry(frame, row), 1);
            }
          });
      List<Mismatch> mismatches = new ArrayList<>();
      for (int i = 0; i < indexes.size(); i++) {
        long[] sums = buckets[i];
        visitEntries(
            indexes.get(i).getCodec().getRange(),
            entries -> addToBucket(sums, new Entry(entries.getKey(), entries.getValue()), -1));
        if (Arrays.stream(sums).anyMatch(sum -> sum != 0)) {
          mismatches.add(locateEntries(indexes.get(i), sums));
        }
      }
      return mismatches;
    }

    private boolean isCheckable(BoundIndex index) {
      IndexDefinition definition = index.getCodec().getDefinition();
      return !definition.isPrimary() && definition.isPublished() && !index.isStale();
    }

    /** Finds one entry more than it returns, if there is one. */
    private Mismatch locateEntries(BoundIndex index, long[] sums) {
      List<byte[]> entryKeys = new ArrayList<>();
      List<byte[]> rowKeys = new ArrayList<>();
      visitEntries(
          writer.getCodec().getPrimaryIndex().getRange(),
          rows -> {
            Entry entry =
                entryKeys.size() > MAX_MISMATCH_COUNT
                    ? null
                    : encodeEntry(index, rows.getKey(), rows.getValue());
            if (entry != null
                && isSuspect(sums, entry)
                && !Arrays.equals(snapshot.get(entry.key()), entry.value())) {
              entryKeys.add(entry.key());
              rowKeys.add(rows.getKey());
            }
          });
      int missingEntryCount = Math.min(entryKeys.size(), MAX_MISMATCH_COUNT);
      visitEntries(
          index.getCodec().getRange(),
          entries -> {
            var entry = new Entry(entries.getKey(), entries.getValue());
            if (entryKeys.size() <= MAX_MISMATCH_COUNT && isSuspect(sums, entry)) {
              byte[] rowKey = findRowKey(index, entry);
              if (!entry.hasSameBytes(encodeEntry(index, rowKey, snapshot.get(rowKey)))) {
                entryKeys.add(entry.key());
                rowKeys.add(rowKey);
              }
            }
          });
      int entryCount = Math.min(entryKeys.size(), MAX_MISMATCH_COUNT);
      // Equal lookups and unequal sums mean that a scan has returned a key twice.
      return new Mismatch(
          writer.getTable().fullName(),
          index.getCodec().getDefinition(),
          entryKeys.subList(0, entryCount),
          missingEntryCount,
          rowKeys.subList(0, entryCount),
          entryKeys.size() > entryCount || entryKeys.isEmpty());
    }

    /** A malformed entry stands for itself, which is no row. */
    private static byte[] findRowKey(BoundIndex index, Entry entry) {
      try {
        return index.getCodec().getRowKey(entry.key(), entry.value());
      } catch (IndexOutOfBoundsException _) {
        return entry.key();
      }
    }

    private @Nullable Entry encodeEntry(BoundIndex index, byte[] rowKey, byte @Nullable [] value) {
      @Nullable Object[] row = value == null ? null : decodeRow(rowKey, value);
      return row == null ? null : index.encodeEntry(frame, row);
    }

    /** A malformed row has no entries, so its stored ones mismatch. */
    private @Nullable Object @Nullable [] decodeRow(byte[] key, byte[] value) {
      try {
        return writer.getCodec().decodeRow(key, value);
      } catch (MalformedDataException | IndexOutOfBoundsException _) {
        return null;
      }
    }

    private void visitEntries(KeyRange range, Consumer<KeyValueIterator> visitor) {
      try (KeyValueIterator entries = snapshot.scan(range, false)) {
        for (long entryCount = 0; entries.advance(); entryCount++) {
          if (entryCount % 4096 == 0) {
            cancellationCheck.run();
          }
          visitor.accept(entries);
        }
      }
    }

    private static void addToBucket(long[] sums, @Nullable Entry entry, int sign) {
      if (entry != null) {
        long hash = hashEntry(entry);
        sums[Math.floorMod(hash, BUCKET_COUNT)] += sign * hash;
      }
    }

    private static long hashEntry(Entry entry) {
      return Hashes.hashBytes(entry.value(), Hashes.hashBytes(entry.key(), 0));
    }

    private static boolean isSuspect(long[] sums, Entry entry) {
      return sums[Math.floorMod(hashEntry(entry), BUCKET_COUNT)] != 0;
    }
  }
}
