package io.turnstile.backup;

import io.turnstile.backup.BackupException.Kind;
import io.turnstile.backup.BackupManifest.StoredFile;
import io.turnstile.backup.ShardUploader.UploadedShard;
import io.turnstile.backup.UploadedShards.StoredCursor;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.runtime.SystemEnvironment;
import io.turnstile.storage.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a backup into a bucket. Unlike {@link BackupWriter} it opens no shard, which would need a
 * node's disk: it uploads each shard's snapshot and the log, and a restore applies that log.
 *
 * <p>Each attempt writes below a directory of its own, and commits by creating the manifest with a
 * conditional write. The one that succeeds deletes the directories of the others.
 */
public final class BackupUploader {
  private static final Logger logger = LoggerFactory.getLogger(BackupUploader.class);
  private static final String ATTEMPT_PATTERN = UploadedShards.DIRECTORY_PREFIX + Disk.UUID_PATTERN;

  private final Environment environment;
  private final ObjectDisk output;
  private final Path backupDirectory;
  private final Path dataDirectory;

  private BackupUploader(Environment environment, ObjectDisk output, Path backupDirectory) {
    this.environment = environment;
    this.output = output;
    this.backupDirectory = backupDirectory;
    UUID attemptId = environment.generateUuid();
    dataDirectory = backupDirectory.resolve(UploadedShards.DIRECTORY_PREFIX + attemptId);
    output.checkConditionalWrites(dataDirectory.resolve("attempt"), new byte[0]);
  }

  /** Writes a backup to {@code location}, which is empty or has only interrupted backups. */
  public static BackupManifest uploadBackup(
      ClusterEndpoints endpoints,
      StorageLocation.Bucket location,
      OptionalLong maxBytesPerSecond,
      BackupWriter.Listener listener)
      throws IOException {
    ObjectDisk output = location.openDisk();
    if (!output
        .listDirectory(location.path())
        .equals(output.listDirectory(location.path(), ATTEMPT_PATTERN))) {
      throw new BackupException(
          Kind.INVALID_ARGUMENTS,
          "--output " + location + " must have no objects but those of interrupted backups");
    }
    Path workDirectory = Files.createTempDirectory("turnstile-backup-");
    // The files are not encrypted, so SIGTERM must not leave them either.
    var cleanup = new Thread(() -> deleteWorkDirectory(workDirectory));
    Runtime.getRuntime().addShutdownHook(cleanup);
    try (var cluster = ClusterConnection.open(endpoints);
        var environment = new SystemEnvironment()) {
      var sources =
          new BackupSources(
              cluster.network(),
              environment.createEventLoop("backup-sources"),
              cluster.listSourceAddresses());
      var downloader =
          new SnapshotDownloader(
              environment, sources, maxBytesPerSecond, workDirectory.resolve("incoming"));
      try (var uploader = new ShardUploader(downloader, output, workDirectory.resolve("native"))) {
        return new BackupUploader(environment, output, location.path())
            .uploadShards(sources, uploader, cluster.status().shardCount(), listener);
      }
    } catch (RuntimeException e) {
      throw OutputDirectory.translateFailure(e);
    } finally {
      deleteWorkDirectory(workDirectory);
    }
  }

  private static void deleteWorkDirectory(Path directory) {
    try {
      new SystemDisk().deleteRecursively(directory);
    } catch (UncheckedIOException e) {
      logger.warn("Cannot delete directory={}: {}", directory, e.getMessage());
    }
  }

  private BackupManifest uploadShards(
      BackupSources sources,
      ShardUploader uploader,
      int shardCount,
      BackupWriter.Listener listener) {
    var log = new BucketPart(environment, output, UploadedShards.getLogDirectory(dataDirectory));
    Cursor start = BackupSession.appendStartBarrier(sources);
    log.reset(start);
    var session =
        new BackupSession(sources, start, log::appendBatch, uploader.getDownloader()::checkDisk);
    List<UploadedShard> shards = new ArrayList<>();
    LogPosition position = start.position();
    for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
      position = Collections.max(List.of(position, session.getEnd().position()));
      shards.add(
          session.await(
              uploader.uploadShard(
                  shardIndex,
                  position,
                  BackupManifest.getShardDirectory(dataDirectory, shardIndex))));
      position = shards.getLast().cursor().position();
      listener.onShardCopied(shardIndex + 1, shardCount, uploader.getDownloader().getProgress());
      checkNoOtherBackup();
    }
    Store.Digests digests = session.appendEndBarrier();
    ClusterVersion version = session.fetchClusterVersion(digests.cursor());
    session.fetchRemainingLog();
    log.sync();
    var manifest =
        BackupManifest.create(
            digests.cursor(), version, shards.stream().map(UploadedShard::files).toList());
    var upload =
        new UploadedShards(
            String.valueOf(dataDirectory.getFileName()),
            ObjectDisk.OBJECT_BYTES,
            StoredCursor.of(start),
            shards.stream().map(shard -> StoredCursor.of(shard.cursor())).toList(),
            digests.shardDigests());
    try {
      output.clearCache();
      checkStoredObjects(manifest, upload);
    } catch (MalformedDataException e) {
      // The attempt that has committed deletes this one's objects.
      checkNoOtherBackup();
      throw e;
    }
    commitBackup(manifest, upload);
    return manifest;
  }

  private void checkNoOtherBackup() {
    output.clearCache();
    if (BackupManifest.exists(output, backupDirectory)) {
      throw abandonAttempt();
    }
  }

  /** Lists every piece, and reads the log, which must pass through the cursor of every shard. */
  private void checkStoredObjects(BackupManifest manifest, UploadedShards upload) {
    for (int shardIndex = 0; shardIndex < manifest.shards().size(); shardIndex++) {
      for (StoredFile file : manifest.shards().get(shardIndex)) {
        long sizeBytes =
            upload.listPieces(backupDirectory, shardIndex, file).stream()
                .mapToLong(piece -> output.getStatus(piece).sizeBytes())
                .sum();
        if (sizeBytes != file.sizeBytes()) {
          throw new MalformedDataException(
              "shardIndex=%d has sizeBytes=%d in the bucket for %s"
                  .formatted(shardIndex, sizeBytes, file));
        }
      }
    }
    Set<StoredCursor> missingCursors = new HashSet<>(upload.shardCursors());
    upload.visitLog(
        output,
        backupDirectory,
        manifest.toCursor(),
        batch -> missingCursors.remove(StoredCursor.of(batch.getPreviousCursor())));
    if (!missingCursors.isEmpty()) {
      throw new MalformedDataException(
          "the log lacks the shard cursors " + missingCursors + "; repeat the command");
    }
  }

  private void commitBackup(BackupManifest manifest, UploadedShards upload) {
    List<Path> attempts = output.listDirectory(backupDirectory, ATTEMPT_PATTERN);
    if (!manifest.createInBucket(output, backupDirectory, upload)) {
      throw abandonAttempt();
    }
    attempts.stream().filter(path -> !path.equals(dataDirectory)).forEach(this::tryDeleteAttempt);
  }

  private BackupException abandonAttempt() {
    tryDeleteAttempt(dataDirectory);
    return new BackupException(
        Kind.INVALID_ARGUMENTS,
        "another process has completed a backup in " + new StorageLocation.Bucket(backupDirectory));
  }

  /** The credentials may lack the permission to delete. */
  private void tryDeleteAttempt(Path directory) {
    try {
      output.deleteRecursively(directory);
    } catch (BackupException e) {
      logger.warn("The objects of an incomplete backup remain: {}", e.getMessage());
    }
  }
}
