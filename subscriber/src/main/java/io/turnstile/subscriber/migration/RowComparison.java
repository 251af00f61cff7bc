package io.turnstile.subscriber.migration;

import io.turnstile.log.Hashes;
import io.turnstile.runtime.Futures;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.type.Json;
import io.turnstile.subscriber.source.SourceSnapshot;
import io.turnstile.subscriber.source.SqlConnection;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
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

  /** {@code name} is quoted. */
  record Table(String name, List<TableLayout.Column> columns, boolean isPartitioned) {}

  /** {@code differences} has a description for each table that differs. */
  record Result(Map<String, Long> rowCounts, Map<String, String> differences) {
    Result withoutTables(List<String> names) {
      var remaining = new Result(new HashMap<>(rowCounts), new TreeMap<>(differences));
      names.forEach(remaining.rowCounts::remove);
      names.forEach(remaining.differences::remove);
      return remaining;
    }

    /** Prints the result, and fails if a table differs. */
    void requireEqualRows(Migration migration) {
      differences.values().forEach(migration::printLine);
      if (!differences.isEmpty()) {
        throw new MigrationException(
            MigrationException.Kind.MISMATCH, differences.size() + " tables differ");
      }
      migration.printLine(
          "All "
              + rowCounts.values().stream().mapToLong(Long::longValue).sum()
              + " rows are equal");
    }
  }

  private final Queue<Table> tables;
  private final Result result =
      new Result(new ConcurrentHashMap<>(), new ConcurrentSkipListMap<>());

  /** A server orders the keys of {@code jsonb} by their bytes in its own encoding. */
  private final boolean shouldSortJsonKeys;

  private RowComparison(List<Table> tables, SqlConnection postgres) {
    this.tables = new ConcurrentLinkedQueue<>(tables);
    shouldSortJsonKeys = !postgres.queryValue("SHOW server_encoding").equals("UTF8");
  }

  /** One snapshot is PostgreSQL's, and the other Turnstile's. */
  static Result compareTables(List<Table> tables, SourceSnapshot first, SourceSnapshot second) {
    boolean isTurnstileFirst = first.connections().getFirst().isTurnstile();
    List<SqlConnection> postgres = (isTurnstileFirst ? second : first).connections();
    List<SqlConnection> turnstile = (isTurnstileFirst ? first : second).connections();
    var comparison = new RowComparison(tables, postgres.getFirst());
    InternalTransactions.await(
        Futures.collectAll(
            IntStream.range(0, CONNECTION_COUNT)
                .mapToObj(
                    i ->
                        startTask(
                            () ->
                                comparison.compareQueuedTables(postgres.get(i), turnstile.get(i))))
                .toList()));
    return comparison.result;
  }

  private static <T> CompletableFuture<T> startTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, Thread.ofPlatform().daemon()::start);
  }

  private boolean compareQueuedTables(SqlConnection postgres, SqlConnection turnstile) {
    for (Table table = tables.poll(); table != null; table = tables.poll()) {
      // The rollback releases the table's lock.
      postgres.execute("SAVEPOINT comparison");
      compareTable(table, postgres, turnstile);
      postgres.execute("ROLLBACK TO comparison; RELEASE comparison");
    }
    return true;
  }

  private void compareTable(Table table, SqlConnection postgres, SqlConnection turnstile) {
    CompletableFuture<Digest> pending = startTask(() -> computeDigest(table, turnstile));
    Digest expected = computeDigest(table, postgres);
    Digest actual = InternalTransactions.await(pending);
    result.rowCounts.put(table.name, expected.rowCount);
    Set<Integer> buckets =
        IntStream.range(0, BUCKET_COUNT)
            .filter(i -> expected.sums[i] != actual.sums[i])
            .limit(MAX_EXAMPLE_COUNT)
            .boxed()
            .collect(Collectors.toSet());
    if (!buckets.isEmpty() || expected.rowCount != actual.rowCount) {
      result.differences.put(
          table.name,
          "Table %s differs: PostgreSQL has %d rows, and Turnstile %d%s"
              .formatted(
                  table.name,
                  expected.rowCount,
                  actual.rowCount,
                  describeExamples(table, buckets, postgres, turnstile)));
    }
  }

  private Digest computeDigest(Table table, SqlConnection connection) {
    long[] sums = new long[BUCKET_COUNT];
    return new Digest(
        visitRows(table, connection, (_, hash) -> sums[getBucket(hash)] += hash), sums);
  }

  /** Reads both sides again, and keeps only the rows of {@code buckets}. */
  private String describeExamples(
      Table table, Set<Integer> buckets, SqlConnection postgres, SqlConnection turnstile) {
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

  private long visitRows(Table table, SqlConnection connection, ObjLongConsumer<byte[]> visitor) {
    boolean hasUnsortedKeys =
        shouldSortJsonKeys
            && !connection.isTurnstile()
            && table.columns.stream().anyMatch(TableLayout.Column::hasJsonb);
    SqlConnection.RowReader rows = connection.copyRows(formatQuery(table));
    long count = 0;
    for (byte[] line = rows.readRow(); line != null; line = rows.readRow(), count++) {
      byte[] canonicalLine = hasUnsortedKeys ? sortJsonKeys(table, line) : line;
      visitor.accept(canonicalLine, Hashes.hashBytes(canonicalLine, 0));
    }
    return count;
  }

  /** {@code ONLY} omits the tables that inherit from it, which are compared separately. */
  private String formatQuery(Table table) {
    return "SELECT %s FROM %s%s"
        .formatted(
            table.columns.stream()
                .map(
                    column ->
                        shouldSortJsonKeys && column.hasJsonb()
                            ? "to_jsonb(" + column.name() + ")"
                            : column.name())
                .collect(Collectors.joining(", ")),
            table.isPartitioned ? "" : "ONLY ",
            table.name);
  }

  /**
   * The text of {@code jsonb} has no control character, so {@code COPY} escapes only backslashes.
   */
  private static byte[] sortJsonKeys(Table table, byte[] line) {
    String[] fields = new String(line, 0, line.length - 1, StandardCharsets.UTF_8).split("\t", -1);
    for (int i = 0; i < fields.length; i++) {
      if (table.columns.get(i).hasJsonb() && !fields[i].equals("\\N")) {
        fields[i] = Json.format(Json.parse(fields[i].replace("\\\\", "\\"))).replace("\\", "\\\\");
      }
    }
    return (String.join("\t", fields) + "\n").getBytes(StandardCharsets.UTF_8);
  }

  private static int getBucket(long hash) {
    return (int) hash & (BUCKET_COUNT - 1);
  }
}
