package io.turnstile.backup;

import io.turnstile.log.Batch;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.sql.replication.PublishedTable;
import io.turnstile.sql.replication.RowChange;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Selects the records of a log, and counts the rows that each changes. */
public final class LogDump {
  /**
   * Which records to select.
   *
   * @param to inclusive
   * @param untilTime exclusive
   * @param minRowCount of one table; clearing a table counts as any number
   * @param shouldCountKeys whether to count the distinct keys of mutations, even if a commit states
   *     its counts
   */
  public record Filter(
      LogPosition from,
      LogPosition to,
      Instant sinceTime,
      Instant untilTime,
      Optional<String> userName,
      Optional<String> tableName,
      long minRowCount,
      boolean shouldCountKeys) {}

  /** One record of {@code batch}, with its changes by table name. */
  public record Entry(
      long position, Batch batch, LogRecord record, Map<String, RowCounter.Counts> tables) {
    public String getUserName() {
      return record instanceof LogRecord.Commit commit ? commit.userName() : "";
    }
  }

  /** Receives the row changes of the commit at {@code position}. */
  public interface RowVisitor {
    void visitRow(long position, PublishedTable table, RowChange change);
  }

  /** How long before {@code sinceTime} the staged rows of a large statement are still counted. */
  private static final Duration STAGING_PERIOD = Duration.ofHours(1);

  private final Filter filter;
  private final RowCounter counter;
  private final ChunkReader chunks;

  /** The unnamed relations of the records that only {@code tableName} has excluded. */
  private final Set<String> excludedRelations = new TreeSet<>();

  private LogDump(LogArchive archive, Filter filter) {
    this.filter = filter;
    counter = new RowCounter(archive);
    chunks = new ChunkReader(archive);
  }

  /**
   * Passes the selected entries of each batch to {@code visitor}, until it returns false.
   *
   * @throws BackupException if log in the filter's range of positions is damaged or missing
   */
  public static void visitEntries(
      LogArchive archive,
      Filter filter,
      Predicate<List<Entry>> visitor,
      Consumer<String> warningConsumer) {
    visitEntries(archive, filter, visitor, Optional.empty(), warningConsumer);
  }

  /**
   * Also passes the logged row changes of each entry to {@code rowVisitor}, right after that entry.
   */
  public static void visitEntries(
      LogArchive archive,
      Filter filter,
      Predicate<List<Entry>> visitor,
      Optional<RowVisitor> rowVisitor,
      Consumer<String> warningConsumer) {
    try {
      var dump = new LogDump(archive, filter);
      Optional<RowDump> rows =
          rowVisitor.map(present -> new RowDump(dump.chunks, visitor, present, warningConsumer));
      archive.visitBatches(
          filter.from,
          filter.to,
          batch -> {
            List<Entry> entries = dump.selectEntries(batch);
            return rows.isPresent() ? rows.get().visitBatch(batch, entries) : visitor.test(entries);
          });
      if (!dump.excludedRelations.isEmpty()) {
        warningConsumer.accept(
            "--table has excluded records of %s, whose table names are unknown. Give one of these as --table"
                .formatted(String.join(", ", dump.excludedRelations)));
      }
      archive.checkFirstSegment(filter.from, filter.to);
      LogPosition start = archive.listSegmentStarts().getFirst();
      if (filter.from.isAfter(LogPosition.ZERO) && !filter.from.isAfter(start)) {
        warningConsumer.accept(
            "--from %s precedes the log, which begins after position=%s"
                .formatted(filter.from, start));
      }
    } catch (MalformedDataException e) {
      throw OutputDirectory.translateFailure(e);
    }
  }

  private List<Entry> selectEntries(Batch batch) {
    Instant time = LogArchive.getTime(batch);
    if (time.plus(STAGING_PERIOD).isBefore(filter.sinceTime)) {
      return List.of();
    }
    List<Entry> entries = new ArrayList<>();
    long position = batch.getPreviousCursor().position().value();
    for (LogRecord record : batch.decodeRecords()) {
      position++;
      var entry = new Entry(position, batch, record, countRows(batch, record, position));
      if (position >= filter.from.value()
          && position <= filter.to.value()
          && !time.isBefore(filter.sinceTime)
          && time.isBefore(filter.untilTime)
          && filter.userName.map(entry.getUserName()::equals).orElse(true)) {
        if (matchesTables(entry.tables)) {
          entries.add(entry);
        } else {
          entry.tables.forEach(
              (name, counts) -> {
                if (counts.isUnnamed && hasMinRowCount(counts)) {
                  excludedRelations.add(name);
                }
              });
        }
      }
    }
    return entries;
  }

  private Map<String, RowCounter.Counts> countRows(Batch batch, LogRecord record, long position) {
    if (!(record instanceof LogRecord.Commit commit)) {
      return Map.of();
    }
    if (batch.canHaveRowChanges() && !filter.shouldCountKeys) {
      return counter.readLoggedCounts(commit, position);
    }
    return batch.getEpochMicros() == 0
        ? counter.countVersion1Rows(commit, position)
        : counter.countRows(commit, position, commit.userName().isEmpty());
  }

  private boolean matchesTables(Map<String, RowCounter.Counts> tables) {
    String tableName = filter.tableName.orElse(null);
    return (tableName == null && filter.minRowCount == 0)
        || tables.entrySet().stream()
            .filter(table -> tableName == null || hasName(table, tableName))
            .anyMatch(table -> hasMinRowCount(table.getValue()));
  }

  /** The log has the names of the tables in {@code public} without their schema. */
  private static boolean hasName(Map.Entry<String, RowCounter.Counts> table, String tableName) {
    return Stream.of(tableName, tableName.replaceFirst("^public\\.", ""))
        .anyMatch(
            name ->
                name.equals(table.getKey())
                    || table.getValue().otherNames.contains(name)
                    || table.getValue().possibleNames.contains(name));
  }

  private boolean hasMinRowCount(RowCounter.Counts counts) {
    return counts.isCleared
        || counts.writtenRowCount + counts.deletedRowCount >= filter.minRowCount;
  }
}
