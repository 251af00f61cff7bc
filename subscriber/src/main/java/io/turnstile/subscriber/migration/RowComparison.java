package io.turnstile.subscriber.migration;

import io.turnstile.log.Hashes;
import io.turnstile.runtime.Futures;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.subscriber.source.SourceSnapshot;
import io.turnstile.subscriber.source.SourceTable;
import io.turnstile.subscriber.source.SqlConnection;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Compares the text of every row in two snapshots. It sums the rows' hashes in buckets, so it needs
 * neither an order on which the servers agree, nor memory that grows with a table.
 */
final class RowComparison {
  /** For each side. */
  static final int CONNECTION_COUNT = 4;

  private static final int BUCKET_COUNT = 1 << 16;
  private static final int MAX_EXAMPLE_COUNT = 5;
  private static final int MAX_EXAMPLE_BYTES = 120;

  @SuppressWarnings("ArrayRecordComponent")
  private record Digest(long rowCount, long[] sums) {}

  private final Queue<SourceTable> tables;
  private final Queue<String> differences = new ConcurrentLinkedQueue<>();
  private final AtomicLong rowCount = new AtomicLong();

  private RowComparison(Queue<SourceTable> tables) {
    this.tables = tables;
  }

  /** Prints the result, and fails if the snapshots differ. */
  static void requireEqualRows(
      Migration migration, SourceSnapshot postgres, SourceSnapshot turnstile) {
    var tables =
        new ConcurrentLinkedQueue<>(
            SourceTable.readTables(postgres.connections().getFirst(), List.of(Migration.NAME))
                .values());
    migration.printLine("Comparing the rows of " + tables.size() + " tables");
    var comparison = new RowComparison(tables);
    InternalTransactions.await(
        Futures.collectAll(
            IntStream.range(0, CONNECTION_COUNT)
                .mapToObj(
                    i ->
                        startTask(
                            () ->
                                comparison.compareTables(
                                    postgres.connections().get(i), turnstile.connections().get(i))))
                .toList()));
    comparison.differences.forEach(migration::printLine);
    if (!comparison.differences.isEmpty()) {
      throw new MigrationException(
          MigrationException.Kind.MISMATCH, comparison.differences.size() + " tables differ");
    }
    migration.printLine("All " + comparison.rowCount + " rows are equal");
  }

  private static <T> CompletableFuture<T> startTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, Thread.ofPlatform().daemon()::start);
  }

  private boolean compareTables(SqlConnection postgres, SqlConnection turnstile) {
    for (SourceTable table = tables.poll(); table != null; table = tables.poll()) {
      postgres.execute("SAVEPOINT comparison");
      table.lockAndRequireUnchanged(postgres);
      compareTable(table, postgres, turnstile);
      postgres.execute("ROLLBACK TO comparison; RELEASE comparison");
    }
    return true;
  }

  private void compareTable(SourceTable table, SqlConnection postgres, SqlConnection turnstile) {
    CompletableFuture<Digest> pending = startTask(() -> computeDigest(table, turnstile));
    Digest expected = computeDigest(table, postgres);
    Digest actual = InternalTransactions.await(pending);
    rowCount.addAndGet(expected.rowCount);
    Set<Integer> buckets =
        IntStream.range(0, BUCKET_COUNT)
            .filter(i -> expected.sums[i] != actual.sums[i])
            .limit(MAX_EXAMPLE_COUNT)
            .boxed()
            .collect(Collectors.toSet());
    if (!buckets.isEmpty() || expected.rowCount != actual.rowCount) {
      differences.add(
          "Table %s differs: PostgreSQL has %d rows, and Turnstile %d%s"
              .formatted(
                  table.source(),
                  expected.rowCount,
                  actual.rowCount,
                  describeExamples(table, buckets, postgres, turnstile)));
    }
  }

  private static Digest computeDigest(SourceTable table, SqlConnection connection) {
    long[] sums = new long[BUCKET_COUNT];
    return new Digest(
        visitRows(table, connection, (_, hash) -> sums[getBucket(hash)] += hash), sums);
  }

  /** Reads both sides again, and keeps only the rows of {@code buckets}. */
  private static String describeExamples(
      SourceTable table, Set<Integer> buckets, SqlConnection postgres, SqlConnection turnstile) {
    Map<Long, Integer> surplusByHash = new HashMap<>();
    Map<Long, String> textsByHash = new HashMap<>();
    for (SqlConnection connection : List.of(postgres, turnstile)) {
      visitRows(
          table,
          connection,
          (line, hash) -> {
            if (buckets.contains(getBucket(hash))) {
              surplusByHash.merge(hash, connection.isTurnstile() ? -1 : 1, Integer::sum);
              int length = Math.min(line.length - 1, MAX_EXAMPLE_BYTES);
              textsByHash.put(hash, new String(line, 0, length, StandardCharsets.UTF_8));
            }
          });
    }
    List<String> examples = new ArrayList<>();
    surplusByHash.forEach(
        (hash, surplus) -> {
          if (surplus != 0 && examples.size() < MAX_EXAMPLE_COUNT) {
            examples.add(
                "\n  Only in "
                    + (surplus > 0 ? "PostgreSQL: " : "Turnstile: ")
                    + textsByHash.get(hash));
          }
        });
    return String.join("", examples);
  }

  private static long visitRows(
      SourceTable table, SqlConnection connection, ObjLongConsumer<byte[]> visitor) {
    SqlConnection.RowReader rows = connection.copyRows(table.formatQuery());
    long count = 0;
    for (byte[] line = rows.readRow(); line != null; line = rows.readRow(), count++) {
      visitor.accept(line, Hashes.hashBytes(line, 0));
    }
    return count;
  }

  private static int getBucket(long hash) {
    return (int) hash & (BUCKET_COUNT - 1);
  }
}
