package io.turnstile.cli.backup;

import io.turnstile.cli.CommandException;
import io.turnstile.cli.ExitCode;
import io.turnstile.cli.Options;
import io.turnstile.cli.OutputFormat;
import io.turnstile.log.Batch;
import io.turnstile.log.LogInspector;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.Voter;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import io.turnstile.runtime.SystemDisk;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** {@code turnstile log dump}. */
@Command(
    name = "dump",
    description =
        "Print the position and log key of each record in a node's change log. The node can be running.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class LogDumpCommand implements Callable<Integer> {
  /** {@code turnstile log}. */
  @Command(
      name = "log",
      description = "Inspect the change log.",
      subcommands = LogDumpCommand.class)
  public static final class Parent {}

  private static final JsonMapper JSON = new JsonMapper();
  private static final String ROW_FORMAT = "%12s  %5s  %-16s  %-32s  %s";

  @Spec private CommandSpec spec;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "D",
      description = "The node's data directory.")
  private Path dataDirectory;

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
      names = "--format",
      paramLabel = "table|json",
      description = "Default: table. JSON is one object per line.")
  private OutputFormat format = OutputFormat.TABLE;

  @Override
  public Integer call() {
    Options.checkRange("--from", fromPosition, 0, Long.MAX_VALUE);
    Options.checkRange("--to", toPosition, fromPosition, Long.MAX_VALUE);
    Path logDirectory = dataDirectory.resolve("log");
    if (!new SystemDisk().isDirectory(logDirectory)) {
      throw Options.createInvalidValueError("--data-dir", dataDirectory + " has no change log");
    }
    if (format == OutputFormat.TABLE) {
      spec.commandLine()
          .getOut()
          .println(
              ROW_FORMAT.formatted(
                  "POSITION", "TERM", "TYPE", "LOG KEY (MICROS/NODE/INCARNATION)", "DETAILS"));
    }
    try {
      LogInspector.visitBatches(
          new SystemDisk(),
          logDirectory,
          new LogPosition(fromPosition),
          new LogPosition(toPosition),
          this::printBatch);
    } catch (MalformedDataException | StateFile.UnsupportedVersionException e) {
      throw new CommandException(ExitCode.FAILURE, String.valueOf(e.getMessage()));
    }
    return ExitCode.SUCCESS;
  }

  private void printBatch(Batch batch) {
    var lines = new StringBuilder();
    long position = batch.getPreviousCursor().position().value();
    for (LogRecord record : batch.decodeRecords()) {
      if (++position >= fromPosition && position <= toPosition) {
        lines.append(formatRecord(position, batch.getTerm(), record)).append('\n');
      }
    }
    PrintWriter output = spec.commandLine().getOut();
    output.print(lines);
    output.flush();
  }

  private String formatRecord(long position, long term, LogRecord record) {
    String type = record.getClass().getSimpleName();
    String logKey =
        record instanceof LogRecord.Commit(LogKey key, var _, var _)
            ? key.hybridMicros() + "/" + key.nodeId() + "/" + key.incarnation()
            : "";
    if (format == OutputFormat.TABLE) {
      return ROW_FORMAT.formatted(position, term, type, logKey, describeRecord(record));
    }
    return JSON.createObjectNode()
        .put("position", position)
        .put("term", term)
        .put("type", type)
        .put("logKey", logKey)
        .put("details", describeRecord(record))
        .toString();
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
