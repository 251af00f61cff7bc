package io.turnstile.cli.backup;

import io.turnstile.backup.ArchiveWriter;
import io.turnstile.backup.LogArchive;
import io.turnstile.backup.SlotAdministrator;
import io.turnstile.backup.StorageLocation;
import io.turnstile.cli.EndpointOptions;
import io.turnstile.cli.OptionDefaults;
import io.turnstile.cli.OutputFormat;
import io.turnstile.cli.TextTable;
import io.turnstile.log.LogPosition;
import io.turnstile.log.RetentionSlot;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** {@code turnstile log}. */
@Command(
    name = "log",
    description = "Inspect and archive the change log.",
    subcommands = {
      LogDumpCommand.class,
      LogCommand.Archive.class,
      LogCommand.Prune.class,
      LogCommand.Slots.class,
      LogCommand.DropSlot.class,
      LogCommand.Release.class
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class LogCommand {
  private LogCommand() {}

  @Command(
      name = "archive",
      description = {
        "Follow the log into a directory or s3://BUCKET/PREFIX, for 'turnstile restore --archive'.",
        "Connects to the peer addresses, so --secrets-dir needs backup.crt and backup.key as well as ca.crt and pgpass."
      },
      defaultValueProvider = OptionDefaults.class)
  static final class Archive implements Runnable {
    @Spec private CommandSpec spec;
    @Mixin private EndpointOptions endpoints;

    @Option(
        names = "--archive",
        required = true,
        paramLabel = "LOCATION",
        description = "A new or empty directory or S3 prefix; or an archive, which is continued.")
    private StorageLocation archive;

    @Option(
        names = "--once",
        fallbackValue = "true",
        description = "Exit once every transaction acknowledged so far is archived.")
    private boolean shouldExit;

    @Option(
        names = "--start-at-end",
        fallbackValue = "true",
        description =
            "Begin a new archive at the present position, for a log with a damaged entry.")
    private boolean shouldStartAtEnd;

    @Override
    public void run() {
      LogPosition end = ArchiveWriter.followLog(endpoints, archive, shouldExit, shouldStartAtEnd);
      spec.commandLine().getOut().println("Archived through position " + end + " in " + archive);
    }
  }

  @Command(
      name = "prune",
      description = "Delete the part of an archive before a backup. 'log archive' can be running.")
  static final class Prune implements Runnable {
    @Spec private CommandSpec spec;

    @Option(
        names = "--archive",
        required = true,
        paramLabel = "LOCATION",
        description = "The output of 'turnstile log archive'.")
    private StorageLocation archive;

    @Option(
        names = "--backup",
        required = true,
        paramLabel = "LOCATION",
        description = "The oldest backup that you keep.")
    private StorageLocation backup;

    @Override
    public void run() {
      LogArchive.PruneResult result = LogArchive.pruneArchive(archive, backup);
      spec.commandLine()
          .getOut()
          .println(
              "Deleted "
                  + result.segmentCount()
                  + " segments before position "
                  + result.position());
    }
  }

  @Command(
      name = "slots",
      description = "List the archives, joiners and voters for which the nodes keep log.",
      defaultValueProvider = OptionDefaults.class)
  static final class Slots implements Runnable {
    @Spec private CommandSpec spec;
    @Mixin private EndpointOptions endpoints;

    @Option(names = "--format", paramLabel = "table|json", description = "Default: table.")
    private OutputFormat format = OutputFormat.TABLE;

    @Override
    public void run() {
      try (var administrator = new SlotAdministrator(endpoints)) {
        List<SlotAdministrator.SlotStatus> slots = administrator.listSlots();
        spec.commandLine()
            .getOut()
            .println(
                format == OutputFormat.TABLE
                    ? formatTable(slots)
                    : new JsonMapper().writeValueAsString(slots));
      }
    }

    private static String formatTable(List<SlotAdministrator.SlotStatus> slots) {
      var table = new TextTable("NAME", "KIND", "POSITION", "STATE", "NODES", "RUNNING");
      for (SlotAdministrator.SlotStatus slot : slots) {
        String running = slot.isRunning() ? "yes" : "no";
        table.addRow(
            slot.name(),
            slot.kind(),
            slot.position(),
            slot.state(),
            slot.holderCount(),
            slot.kind() == RetentionSlot.Kind.ARCHIVE ? running : "");
      }
      return table.render().stripTrailing();
    }
  }

  @Command(
      name = "drop-slot",
      description = "Keep no more log for one stopped archive or joiner.",
      defaultValueProvider = OptionDefaults.class)
  static final class DropSlot implements Runnable {
    @Spec private CommandSpec spec;
    @Mixin private EndpointOptions endpoints;

    @Parameters(paramLabel = "NAME", description = "A name from 'turnstile log slots'.")
    private String slotName;

    @Override
    public void run() {
      try (var administrator = new SlotAdministrator(endpoints)) {
        administrator.dropSlot(slotName);
        spec.commandLine().getOut().println("Dropped slot " + slotName);
      }
    }
  }

  @Command(
      name = "release",
      description =
          "Drop the slots of all archives that are not running, and keep no log for them.",
      defaultValueProvider = OptionDefaults.class)
  static final class Release implements Runnable {
    @Spec private CommandSpec spec;
    @Mixin private EndpointOptions endpoints;

    @Override
    public void run() {
      try (var administrator = new SlotAdministrator(endpoints)) {
        administrator
            .releaseStoppedArchives()
            .forEach(name -> spec.commandLine().getOut().println("Dropped slot " + name));
      }
    }
  }
}
