package io.turnstile.cli.backup;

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
import io.turnstile.runtime.MalformedDataException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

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
        paramLabel = "DIRECTORY",
        description = "The output of 'turnstile log archive'.")
    @Nullable Path archiveDirectory;

    @Option(names = "--data-dir", paramLabel = "D", description = "A node's data directory.")
    @Nullable Path dataDirectory;
  }

  /** How long before {@code --since} the staged rows of a large statement are still counted. */
  private static final Duration STAGING_PERIOD = Duration.ofHours(1);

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
      names = "--format",
      paramLabel = "table|json",
      description = "Default: table. JSON is one object per line.")
  private OutputFormat format = OutputFormat.TABLE;

  /** The unnamed relations of the records that only {@code --table} has excluded. */
  private final Set<String> excludedRelations = new TreeSet<>();

  @Override
  public Integer call() {
    Options.checkRange("--from", fromPosition, 0, Long.MAX_VALUE);
    Options.checkRange("--to", toPosition, fromPosition, Long.MAX_VALUE);
    Options.checkRange("--min-rows", minRowCount, 0, Long.MAX_VALUE);
    try {
      printRecords();
    } catch (MalformedDataException e) {
      throw OutputDirectory.translateFailure(e);
    }
    return ExitCode.SUCCESS;
  }

  private void printRecords() {
    LogArchive archive =
        source.archiveDirectory != null
            ? LogArchive.openExisting("--archive", source.archiveDirectory)
            : LogArchive.openExisting("--data-dir", Objects.requireNonNull(source.dataDirectory));
    if (format == OutputFormat.TABLE) {
      spec.commandLine()
          .getOut()
          .println(
              ROW_FORMAT.formatted(
                  "POSITION",
                  "TERM",
                  "TYPE",
                  "LOG KEY (MICROS/NODE/INCARNATION)",
                  "TIME",
                  "USER",
                  "DETAILS"));
    }
    var counter = new RowCounter(archive);
    archive.visitBatches(
        new LogPosition(fromPosition),
        new LogPosition(toPosition),
        batch -> printBatch(batch, counter));
    if (!excludedRelations.isEmpty()) {
      spec.commandLine().getOut().flush();
      spec.commandLine()
          .getErr()
          .println(
              "warning: --table has excluded records of %s, whose table names are unknown. Give one of these as --table"
                  .formatted(String.join(", ", excludedRelations)));
    }
    spec.commandLine().getOut().flush();
    archive.checkFirstSegment(
        new LogPosition(fromPosition),
        new LogPosition(toPosition),
        message -> spec.commandLine().getErr().println("warning: " + message));
  }

  /** Returns false once the output is closed. */
  private boolean printBatch(Batch batch, RowCounter counter) {
    Instant time = LogArchive.getTime(batch);
    if (time.plus(STAGING_PERIOD).isBefore(sinceTime)) {
      return true;
    }
    PrintWriter output = spec.commandLine().getOut();
    long position = batch.getPreviousCursor().position().value();
    for (LogRecord record : batch.decodeRecords()) {
      Map<String, RowCounter.Counts> tables =
          record instanceof LogRecord.Commit commit
              ? (batch.getEpochMicros() == 0
                  ? counter.countVersion1Rows(commit, position + 1)
                  : counter.countRows(commit, position + 1, commit.userName().isEmpty()))
              : Map.of();
      if (++position >= fromPosition
          && position <= toPosition
          && !time.isBefore(sinceTime)
          && time.isBefore(untilTime)
          && (userName == null || userName.equals(getUserName(record)))) {
        if (matchesTables(tables)) {
          output.print(formatRecord(position, batch, record, tables) + "\n");
        } else {
          tables.forEach(
              (name, counts) -> {
                if (counts.isUnnamed && hasMinRowCount(counts)) {
                  excludedRelations.add(name);
                }
              });
        }
      }
    }
    return !output.checkError();
  }

  private boolean matchesTables(Map<String, RowCounter.Counts> tables) {
    return (tableName == null && minRowCount == 0)
        || tables.entrySet().stream()
            .filter(
                table ->
                    tableName == null
                        || tableName.equals(table.getKey())
                        || table.getValue().otherNames.contains(tableName)
                        || table.getValue().possibleNames.contains(tableName))
            .anyMatch(table -> hasMinRowCount(table.getValue()));
  }

  private boolean hasMinRowCount(RowCounter.Counts counts) {
    return counts.isCleared || counts.writtenRowCount + counts.deletedRowCount >= minRowCount;
  }

  private String formatRecord(
      long position, Batch batch, LogRecord record, Map<String, RowCounter.Counts> tables) {
    String type = record.getClass().getSimpleName();
    String time = batch.getEpochMicros() == 0 ? "" : TIME_FORMAT.format(LogArchive.getTime(batch));
    String logKey =
        record instanceof LogRecord.Commit(LogKey key, var _, var _)
            ? key.hybridMicros() + "/" + key.nodeId() + "/" + key.incarnation()
            : "";
    if (format == OutputFormat.TABLE) {
      return ROW_FORMAT.formatted(
          position,
          batch.getTerm(),
          type,
          logKey,
          time,
          getUserName(record),
          describeRecord(record) + describeTables(tables));
    }
    var json =
        JSON.createObjectNode()
            .put("position", position)
            .put("term", batch.getTerm())
            .put("type", type)
            .put("logKey", logKey)
            .put("time", time)
            .put("user", getUserName(record))
            .put("details", describeRecord(record));
    var tablesJson = json.putObject("tables");
    tables.forEach(
        (name, counts) -> {
          var tableJson =
              tablesJson
                  .putObject(name)
                  .put("written", counts.writtenRowCount)
                  .put("deleted", counts.deletedRowCount)
                  .put("cleared", counts.isCleared);
          if (!counts.otherNames.isEmpty()) {
            counts.otherNames.forEach(tableJson.putArray("otherNames")::add);
          }
          if (!counts.possibleNames.isEmpty()) {
            counts.possibleNames.forEach(tableJson.putArray("possibleNames")::add);
          }
        });
    return json.toString();
  }

  private static String getUserName(LogRecord record) {
    return record instanceof LogRecord.Commit commit ? commit.userName() : "";
  }

  private static String describeTables(Map<String, RowCounter.Counts> tables) {
    var text = new StringBuilder();
    tables.forEach(
        (name, counts) ->
            text.append("; ")
                .append(name)
                .append(
                    counts.otherNames.isEmpty()
                        ? ""
                        : " (also named " + String.join(", ", counts.otherNames) + ")")
                .append(
                    counts.possibleNames.isEmpty()
                        ? ""
                        : " (possibly " + String.join(", ", counts.possibleNames) + ")")
                .append(counts.isCleared ? " cleared" : "")
                .append(counts.writtenRowCount > 0 ? " written=" + counts.writtenRowCount : "")
                .append(counts.deletedRowCount > 0 ? " deleted=" + counts.deletedRowCount : ""));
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
