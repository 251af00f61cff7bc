package io.turnstile.cli.backup;

import io.turnstile.backup.LogArchive;
import io.turnstile.backup.LogDump;
import io.turnstile.backup.RowCounter;
import io.turnstile.backup.StorageLocation;
import io.turnstile.cli.ExitCode;
import io.turnstile.cli.Options;
import io.turnstile.cli.OutputFormat;
import io.turnstile.log.Batch;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.Voter;
import io.turnstile.sql.replication.PublishedTable;
import io.turnstile.sql.replication.RowChange;
import io.turnstile.sql.type.OutputStyle;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** {@code turnstile log dump}. */
@Command(
    name = "dump",
    description =
        "Print each record of an archive or a node's log: position, time, user, tables and row counts. The process that writes it can be running.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class LogDumpCommand implements Callable<Integer> {
  static final class Source {
    @Option(
        names = "--archive",
        paramLabel = "LOCATION",
        description = "The output of 'turnstile log archive'.")
    @Nullable StorageLocation archive;

    @Option(names = "--data-dir", paramLabel = "D", description = "A node's data directory.")
    @Nullable Path dataDirectory;
  }

  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(6).toFormatter(Locale.ROOT);
  private static final JsonMapper JSON = new JsonMapper();
  private static final String ROW_FORMAT = "%12s  %5s  %-16s  %-33s  %-27s  %-10s  %s";

  @Spec private CommandSpec spec;

  @ArgGroup(multiplicity = "1")
  private Source source;

  @Option(
      names = "--from",
      paramLabel = "POSITION",
      description = "The first position. Default: the oldest retained.")
  private long fromPosition;

  @Option(
      names = "--to",
      paramLabel = "POSITION",
      description = "The last position, inclusive. Default: the newest written.")
  private long toPosition = Long.MAX_VALUE;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "Only records from this time on, such as 2030-06-01T20:15:00Z.")
  private Instant sinceTime = Instant.EPOCH;

  @Option(names = "--until", paramLabel = "TIME", description = "Only records before this time.")
  private Instant untilTime = Instant.MAX;

  @Option(names = "--user", paramLabel = "NAME", description = "Only this user's transactions.")
  private @Nullable String userName;

  @Option(
      names = "--table",
      paramLabel = "NAME",
      description = "Only transactions that change this table.")
  private @Nullable String tableName;

  @Option(
      names = "--min-rows",
      paramLabel = "N",
      description = "Only transactions that change at least N rows of one table, or clear it.")
  private long minRowCount;

  @Option(
      names = "--rows",
      fallbackValue = "true",
      description =
          "After each transaction, also print the rows that it changes in published tables.")
  private boolean shouldPrintRows;

  @Option(
      names = "--count-keys",
      fallbackValue = "true",
      description = "Count distinct keys instead of changes, as for the log of 0.3.1 and earlier.")
  private boolean shouldCountKeys;

  @Option(
      names = "--format",
      paramLabel = "table|json",
      description = "Default: table. JSON is one object per line.")
  private OutputFormat format = OutputFormat.TABLE;

  @Override
  public Integer call() {
    Options.checkRange("--from", fromPosition, 0, Long.MAX_VALUE);
    Options.checkRange("--to", toPosition, fromPosition, Long.MAX_VALUE);
    Options.checkRange("--min-rows", minRowCount, 0, Long.MAX_VALUE);
    LogArchive archive =
        source.archive != null
            ? LogArchive.openExisting("--archive", source.archive)
            : LogArchive.openExisting(
                "--data-dir",
                new StorageLocation.Directory(Objects.requireNonNull(source.dataDirectory)));
    PrintWriter output = spec.commandLine().getOut();
    if (format == OutputFormat.TABLE) {
      output.println(
          ROW_FORMAT.formatted(
              "POSITION",
              "TERM",
              "TYPE",
              "LOG KEY (MICROS/NODE/INCARNATION)",
              "TIME",
              "USER",
              "DETAILS"));
    }
    var filter =
        new LogDump.Filter(
            new LogPosition(fromPosition),
            new LogPosition(toPosition),
            sinceTime,
            untilTime,
            Optional.ofNullable(userName),
            Optional.ofNullable(tableName),
            minRowCount,
            shouldCountKeys);
    try {
      LogDump.visitEntries(
          archive,
          filter,
          entries -> {
            entries.forEach(entry -> output.print(formatEntry(entry) + "\n"));
            return !output.checkError();
          },
          shouldPrintRows
              ? Optional.of(
                  (position, table, change) ->
                      output.print(formatRowChange(position, table, change) + "\n"))
              : Optional.empty(),
          warning -> spec.commandLine().getErr().println("warning: " + warning));
    } finally {
      output.flush();
    }
    return ExitCode.SUCCESS;
  }

  private String formatEntry(LogDump.Entry entry) {
    long position = entry.position();
    Batch batch = entry.batch();
    LogRecord record = entry.record();
    Map<String, RowCounter.Counts> tables = entry.tables();
    String type = record.getClass().getSimpleName();
    String time = batch.getEpochMicros() == 0 ? "" : TIME_FORMAT.format(LogArchive.getTime(batch));
    String logKey =
        record instanceof LogRecord.Commit(LogKey key, var _, var _, _)
            ? key.hybridMicros() + "/" + key.nodeId() + "/" + key.incarnation()
            : "";
    if (format == OutputFormat.TABLE) {
      return ROW_FORMAT.formatted(
          position,
          batch.getTerm(),
          type,
          logKey,
          time,
          entry.getUserName(),
          describeRecord(record) + describeTables(tables));
    }
    var json =
        JSON.createObjectNode()
            .put("position", position)
            .put("term", batch.getTerm())
            .put("type", type)
            .put("logKey", logKey)
            .put("time", time)
            .put("user", entry.getUserName())
            .put("details", describeRecord(record));
    var tablesJson = json.putObject("tables");
    tables.forEach(
        (name, counts) -> {
          var tableJson =
              tablesJson
                  .putObject(name)
                  .put("written", counts.getWrittenRowCount())
                  .put("deleted", counts.getDeletedRowCount())
                  .put("cleared", counts.isCleared());
          counts.getInsertedRowCount().ifPresent(count -> tableJson.put("inserted", count));
          if (!counts.getOtherNames().isEmpty()) {
            counts.getOtherNames().forEach(tableJson.putArray("otherNames")::add);
          }
          if (!counts.getPossibleNames().isEmpty()) {
            counts.getPossibleNames().forEach(tableJson.putArray("possibleNames")::add);
          }
        });
    return json.toString();
  }

  private String formatRowChange(long position, PublishedTable table, RowChange change) {
    var rows = JSON.createObjectNode();
    addRow(rows, "old", table, change.oldRow(), true);
    addRow(rows, "new", table, change.newRow(), false);
    if (format == OutputFormat.TABLE) {
      return "%12s  %s %s %s"
          .formatted(position, change.operation(), table.getFullName().toString(), rows);
    }
    return JSON.createObjectNode()
        .put("position", position)
        .put("type", "Row")
        .put("operation", change.operation().name())
        .put("table", table.getFullName().toString())
        .setAll(rows)
        .toString();
  }

  private static void addRow(
      ObjectNode parent,
      String name,
      PublishedTable table,
      @Nullable Object @Nullable [] row,
      boolean isKeyOnly) {
    if (row == null) {
      return;
    }
    ObjectNode values = parent.putObject(name);
    for (int i = 0; i < row.length; i++) {
      PublishedTable.Column column = table.columns().get(i);
      Object value = row[i];
      if (column.isKey() || !isKeyOnly) {
        values.put(
            column.name(),
            value == null ? null : column.getLoggedType().formatText(value, OutputStyle.CANONICAL));
      }
    }
  }

  private static String describeTables(Map<String, RowCounter.Counts> tables) {
    var text = new StringBuilder();
    tables.forEach(
        (name, counts) ->
            text.append("; ")
                .append(name)
                .append(
                    counts.getOtherNames().isEmpty()
                        ? ""
                        : " (also named " + String.join(", ", counts.getOtherNames()) + ")")
                .append(
                    counts.getPossibleNames().isEmpty()
                        ? ""
                        : " (possibly " + String.join(", ", counts.getPossibleNames()) + ")")
                .append(counts.isCleared() ? " cleared" : "")
                .append(
                    counts.getWrittenRowCount() > 0
                        ? " written=" + counts.getWrittenRowCount()
                        : "")
                .append(
                    counts.getInsertedRowCount().orElse(0) > 0
                        ? " inserted=" + counts.getInsertedRowCount().getAsLong()
                        : "")
                .append(
                    counts.getDeletedRowCount() > 0
                        ? " deleted=" + counts.getDeletedRowCount()
                        : ""));
    return text.toString();
  }

  private static String describeRecord(LogRecord record) {
    return switch (record) {
      case LogRecord.Commit commit ->
          "mutationCount="
              + commit.mutations().size()
              + " sizeBytes="
              + commit.mutations().stream()
                  .mapToLong(mutation -> (long) mutation.key().length + mutation.value().length)
                  .sum();
      case LogRecord.Barrier barrier -> "nodeId=" + barrier.nodeId();
      case LogRecord.TermStart start -> "sequencerNodeId=" + start.sequencerNodeId();
      case LogRecord.EpochStart start ->
          "nodeId="
              + start.nodeId()
              + " incarnation="
              + start.incarnation()
              + " epoch="
              + start.epoch();
      case LogRecord.VoterChange(List<Voter> voters) ->
          "voterNodeIds=" + voters.stream().map(Voter::nodeId).toList();
      case LogRecord.MembershipChange(Membership view) ->
          "memberCount="
              + view.members().size()
              + " servingCount="
              + view.members().stream().filter(Member::isServing).count()
              + " voterNodeIds="
              + view.members().stream().filter(Member::isVoter).map(Member::nodeId).toList();
    };
  }
}
