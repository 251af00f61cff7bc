package io.turnstile.cli.backup;

import io.turnstile.cli.CommandException;
import io.turnstile.cli.ExitCode;
import io.turnstile.cli.Options;
import io.turnstile.cli.backup.BackupManifest.StoredFile;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.membership.identity.OfflineIdentity;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.storage.Store;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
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

  /** How long a signal delays the exit, so that the output can be deleted. */
  private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(60);

  private volatile boolean isCancelled;

  @Spec private CommandSpec spec;

  @Option(
      names = "--backup",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The output of 'turnstile backup'. It is not modified.")
  private Path backupDirectory;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "D",
      description = "A new or empty directory.")
  private Path dataDirectory;

  @Option(
      names = "--archive",
      paramLabel = "DIRECTORY",
      description = "Also replay this output of 'turnstile log archive'. It is not modified.")
  private @Nullable Path archiveDirectory;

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
        && (archiveDirectory == null || !target.isNewCluster)) {
      throw Options.createUsageError(
          "--before-position and --before-time need --archive and --new-cluster; a replica would fetch the later commits");
    }
    if (beforePosition != null) {
      Options.checkRange("--before-position", beforePosition, 1, Long.MAX_VALUE);
    }
    var completion = new CompletableFuture<Void>();
    var shutdownHook =
        new Thread(
            () -> {
              isCancelled = true;
              var _ = OfflineStore.waitForCompletion(completion, CANCELLATION_TIMEOUT);
            });
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      spec.commandLine()
          .getOut()
          .println(OutputDirectory.fill("--data-dir", dataDirectory, this::restoreBackup));
    } finally {
      completion.complete(null);
    }
    return ExitCode.SUCCESS;
  }

  private void checkNotCancelled() {
    if (isCancelled) {
      throw new CommandException(ExitCode.FAILURE, "a signal has cancelled the restore");
    }
  }

  /** The log comes first and the identity last, so that a node refuses an interrupted restore. */
  private String restoreBackup(Environment environment) {
    BackupManifest manifest = BackupManifest.read(environment.getDisk(), backupDirectory);
    int shardCount = manifest.shards().size();
    Cursor cursor = manifest.toCursor();
    LogArchive archive =
        archiveDirectory == null ? null : LogArchive.openExisting("--archive", archiveDirectory);
    if (archive != null) {
      archive.checkContains(cursor);
    }
    Cursor end;
    try (var offline = new OfflineStore(environment, dataDirectory, shardCount, cursor)) {
      for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
        Path directory = dataDirectory.resolve("restoring");
        copyShard(environment.getDisk(), manifest, shardIndex, directory);
        offline
            .getStore()
            .installShard(shardIndex, Store.Checkpoint.ofUnverifiedDirectory(cursor, directory))
            .join();
      }
      end = archive == null ? cursor : replayArchive(archive, manifest, offline);
      offline.checkNoShardIsLost();
      cursor = target.isReplica ? end : Cursor.createInitial(environment.generateUuid());
      offline.restartLog(end, cursor);
    }
    checkNotCancelled();
    String summary =
        "Restored position "
            + end.position()
            + " of cluster "
            + manifest.clusterId()
            + " into "
            + dataDirectory;
    if (target.isReplica) {
      OfflineIdentity.writeForReplica(environment, dataDirectory, cursor.clusterId());
      return summary + ". Start the node with --join.";
    }
    OfflineIdentity.writeForNewCluster(environment, dataDirectory, cursor.clusterId(), shardCount);
    return summary
        + " as new cluster "
        + cursor.clusterId()
        + ". Start this node with --bootstrap, then join the others to it.";
  }

  private Cursor replayArchive(LogArchive archive, BackupManifest manifest, OfflineStore offline) {
    Cursor end =
        ArchiveReplay.replayBatches(
            archive,
            manifest,
            beforePosition == null ? LogPosition.MAX : new LogPosition(beforePosition - 1),
            Objects.requireNonNullElse(beforeTime, Instant.MAX),
            batch -> {
              checkNotCancelled();
              offline.replayBatch(batch);
            });
    offline.waitUntilApplied(end.position());
    return end;
  }

  private void copyShard(Disk disk, BackupManifest manifest, int shardIndex, Path directory) {
    disk.createDirectories(directory);
    for (StoredFile expected : manifest.shards().get(shardIndex)) {
      checkNotCancelled();
      Path source =
          BackupManifest.getShardDirectory(backupDirectory, shardIndex).resolve(expected.name());
      if (!disk.exists(source)) {
        throw new MalformedDataException("the backup is damaged: path=" + source + " is missing");
      }
      StoredFile actual = FileCopier.copyFile(disk, source, directory.resolve(expected.name()));
      if (!actual.equals(expected)) {
        throw new MalformedDataException(
            "the backup is damaged: path=" + source + " is " + actual + "; expected " + expected);
      }
    }
  }
}
