package io.turnstile.cli.backup;

import io.turnstile.backup.ArchiveWriter;
import io.turnstile.backup.ClusterConnection;
import io.turnstile.backup.LogArchive;
import io.turnstile.cli.EndpointOptions;
import io.turnstile.cli.ExitCode;
import io.turnstile.cli.OptionDefaults;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Futures;
import io.turnstile.server.backup.BackupProtocol;
import io.turnstile.transport.RpcMethod;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code turnstile log}. */
@Command(
    name = "log",
    description = "Inspect and archive the change log.",
    subcommands = {
      LogDumpCommand.class,
      LogCommand.Archive.class,
      LogCommand.Prune.class,
      LogCommand.Release.class
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class LogCommand {
  private LogCommand() {}

  @Command(
      name = "archive",
      description = {
        "Follow the log into a directory, for 'turnstile restore --archive'.",
        "Connects to the peer addresses, so --secrets-dir needs node.crt and node.key as well as ca.crt and pgpass."
      },
      defaultValueProvider = OptionDefaults.class)
  static final class Archive implements Runnable {
    @Spec private CommandSpec spec;
    @Mixin private EndpointOptions endpoints;

    @Option(
        names = "--archive",
        required = true,
        paramLabel = "DIRECTORY",
        description = "A new or empty directory, or an archive, which is continued.")
    private Path directory;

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
      LogPosition end = ArchiveWriter.followLog(endpoints, directory, shouldExit, shouldStartAtEnd);
      spec.commandLine().getOut().println("Archived through position " + end + " in " + directory);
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
        paramLabel = "DIRECTORY",
        description = "The output of 'turnstile log archive'.")
    private Path archiveDirectory;

    @Option(
        names = "--backup",
        required = true,
        paramLabel = "DIRECTORY",
        description = "The oldest backup that you keep.")
    private Path backupDirectory;

    @Override
    public void run() {
      LogArchive.PruneResult result = LogArchive.pruneArchive(archiveDirectory, backupDirectory);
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
      name = "release",
      description =
          "Make the nodes forget the archives that are not running, and keep no log for them.",
      defaultValueProvider = OptionDefaults.class)
  static final class Release implements Callable<Integer> {
    @Spec private CommandSpec spec;
    @Mixin private EndpointOptions endpoints;

    @Override
    public Integer call() {
      try (var cluster = ClusterConnection.open(endpoints)) {
        List<CompletableFuture<Integer>> exitCodes =
            cluster.listMemberAddresses().stream()
                .map(
                    address ->
                        cluster
                            .network()
                            .call(
                                address,
                                BackupProtocol.RELEASE_ARCHIVES,
                                new RpcMethod.Empty(),
                                ClusterConnection.CALL_TIMEOUT)
                            .thenApply(_ -> ExitCode.SUCCESS)
                            .exceptionally(this::reportFailure))
                .toList();
        return Collections.max(Futures.collectAll(exitCodes).join());
      }
    }

    private int reportFailure(Throwable failure) {
      spec.commandLine().getErr().println("error: " + Futures.unwrapFailure(failure).getMessage());
      return ExitCode.CONNECTION_FAILURE;
    }
  }
}
