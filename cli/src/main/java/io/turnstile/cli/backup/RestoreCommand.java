package io.turnstile.cli.backup;

import io.turnstile.cli.ExitCode;
import io.turnstile.cli.backup.BackupManifest.StoredFile;
import io.turnstile.join.identity.OfflineIdentity;
import io.turnstile.log.Cursor;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.storage.ShardRebaser;
import io.turnstile.storage.Store;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code turnstile restore}. */
@Command(
    name = "restore",
    description = "Create a data directory from a backup, for 'turnstile start'.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class RestoreCommand implements Callable<Integer> {
  static final class Target {
    @Option(
        names = "--replica",
        description =
            "A new node of the backup's cluster, which then needs only the log since the backup.")
    boolean isReplica;

    @Option(names = "--new-cluster", description = "The first node of a cluster with a new ID.")
    boolean isNewCluster;
  }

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

  @ArgGroup(multiplicity = "1")
  private Target target;

  @Override
  public Integer call() {
    spec.commandLine()
        .getOut()
        .println(OutputDirectory.fill("--data-dir", dataDirectory, this::restoreBackup));
    return ExitCode.SUCCESS;
  }

  /** The log comes first and the identity last, so that a node refuses an interrupted restore. */
  private String restoreBackup(Environment environment) {
    BackupManifest manifest = BackupManifest.read(environment.getDisk(), backupDirectory);
    int shardCount = manifest.shards().size();
    Cursor cursor =
        target.isReplica ? manifest.toCursor() : Cursor.createInitial(environment.generateUuid());
    try (var offline = new OfflineStore(environment, dataDirectory, shardCount, cursor)) {
      for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
        Path directory = dataDirectory.resolve("restoring");
        copyShard(environment.getDisk(), manifest, shardIndex, directory);
        if (target.isNewCluster) {
          ShardRebaser.replaceCursor(offline.getEngineFactory(), directory, cursor);
        }
        offline
            .getStore()
            .installShard(shardIndex, Store.Checkpoint.ofUnverifiedDirectory(cursor, directory))
            .join();
      }
      offline.checkNoShardIsLost();
    }
    String summary =
        "Restored position "
            + manifest.position()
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
        + ". Start this node, then join the others to it.";
  }

  private void copyShard(Disk disk, BackupManifest manifest, int shardIndex, Path directory) {
    disk.createDirectories(directory);
    for (StoredFile expected : manifest.shards().get(shardIndex)) {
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
