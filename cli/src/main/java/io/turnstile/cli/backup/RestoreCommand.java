package io.turnstile.cli.backup;

import io.turnstile.backup.Restorer;
import io.turnstile.backup.StorageLocation;
import io.turnstile.cli.ExitCode;
import io.turnstile.cli.Options;
import io.turnstile.log.LogPosition;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code turnstile restore}. */
@Command(
    name = "restore",
    description =
        "Create a data directory from a backup, and optionally a log archive, for 'turnstile start'.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class RestoreCommand implements Callable<Integer> {
  static final class Target {
    @Option(
        names = "--replica",
        fallbackValue = "true",
        description =
            "A new node of the backup's cluster, which then needs only the log since the backup.")
    boolean isReplica;

    @Option(
        names = "--new-cluster",
        fallbackValue = "true",
        description = "The first node of a cluster with a new ID.")
    boolean isNewCluster;
  }

  @Spec private CommandSpec spec;

  @Option(
      names = "--backup",
      required = true,
      paramLabel = "LOCATION",
      description =
          "The output of 'turnstile backup': a directory or s3://BUCKET/PREFIX. It is not modified.")
  private StorageLocation backup;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "D",
      description = "A new or empty directory.")
  private Path dataDirectory;

  @Option(
      names = "--archive",
      paramLabel = "LOCATION",
      description = "Also replay this output of 'turnstile log archive'. It is not modified.")
  private @Nullable StorageLocation archive;

  @Option(
      names = "--before-position",
      paramLabel = "POSITION",
      description = "Omit this record of the archive and all later ones.")
  private @Nullable Long beforePosition;

  @Option(
      names = "--before-time",
      paramLabel = "TIME",
      description =
          "Omit the archive's first commit at or after this time, such as 2030-06-01T20:15:00Z, and all later ones.")
  private @Nullable Instant beforeTime;

  @ArgGroup(multiplicity = "1")
  private Target target;

  @Override
  public Integer call() {
    if (beforePosition != null && beforeTime != null) {
      throw Options.createUsageError("Give either --before-position or --before-time");
    }
    if ((beforePosition != null || beforeTime != null)
        && (archive == null || !target.isNewCluster)) {
      throw Options.createUsageError(
          "--before-position and --before-time need --archive and --new-cluster; a replica would fetch the later commits");
    }
    if (beforePosition != null) {
      Options.checkRange("--before-position", beforePosition, 1, Long.MAX_VALUE);
    }
    var restorer =
        new Restorer(
            new Restorer.Request(
                backup,
                dataDirectory,
                target.isReplica,
                Optional.ofNullable(archive),
                beforePosition == null ? LogPosition.MAX : new LogPosition(beforePosition - 1),
                Objects.requireNonNullElse(beforeTime, Instant.MAX)));
    Runtime.getRuntime().addShutdownHook(new Thread(restorer::cancelRestore));
    Restorer.Result result = restorer.restoreBackup();
    spec.commandLine()
        .getOut()
        .println(
            "Restored position %s of cluster %s into %s"
                    .formatted(result.end().position(), result.end().clusterId(), dataDirectory)
                + (target.isReplica
                    ? ". Start the node with --join."
                    : " as new cluster "
                        + result.clusterId()
                        + ". Start this node with --bootstrap, then join the others to it."));
    return ExitCode.SUCCESS;
  }
}
