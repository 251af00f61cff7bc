package io.turnstile.backup;

import io.turnstile.backup.BackupException.Kind;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.Release;
import io.turnstile.runtime.StateFile;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The file {@code backup.json}, which is written last, so that only a complete backup has one.
 *
 * @param clusterVersion the highest whose formats the shards can have
 * @param position the barrier, at which every shard is
 * @param logHash the chained hash of the log at the barrier, in hexadecimal
 * @param shards the files in each directory {@code shard-INDEX}
 */
public record BackupManifest(
    int formatVersion,
    int clusterVersion,
    UUID clusterId,
    long position,
    String logHash,
    String createdAt,
    List<List<StoredFile>> shards) {
  /** One file of a shard. */
  public record StoredFile(String name, long sizeBytes, long crc32c) {
    public StoredFile {
      requirePlainName(name);
    }
  }

  static final int FORMAT_VERSION = 2;

  /** Adds the field {@link #UPLOAD_FIELD}. */
  private static final int BUCKET_FORMAT_VERSION = 3;

  private static final String UPLOAD_FIELD = "upload";

  /** Marks a backup as unfinished while its work directory is being deleted. */
  static final String PENDING_FILE_NAME = "backup.json.pending";

  private static final String FILE_NAME = "backup.json";
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(
              DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES,
              DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .build();

  public BackupManifest {
    var _ = Instant.parse(createdAt);
    if (shards.isEmpty()
        || !logHash.matches("[0-9a-f]{16}")
        || shards.stream().anyMatch(files -> files == null || files.contains(null))) {
      throw new IllegalArgumentException(
          "logHash='" + logHash + "' or the list of shards is invalid");
    }
  }

  static BackupManifest create(
      Cursor barrier, ClusterVersion clusterVersion, List<List<StoredFile>> shards) {
    return new BackupManifest(
        FORMAT_VERSION,
        clusterVersion.number(),
        barrier.clusterId(),
        barrier.position().value(),
        HexFormat.of().toHexDigits(barrier.hash()),
        Instant.now().toString(),
        shards);
  }

  static boolean exists(Disk disk, Path backupDirectory) {
    return disk.exists(backupDirectory.resolve(FILE_NAME));
  }

  static BackupManifest read(Disk disk, Path backupDirectory) {
    Path path = backupDirectory.resolve(FILE_NAME);
    if (!disk.exists(path)) {
      throw new BackupException(
          Kind.INVALID_ARGUMENTS,
          "--backup "
              + backupDirectory
              + " has no "
              + FILE_NAME
              + ", so it is not a complete backup");
    }
    try {
      var tree = JSON.readTree(disk.readAllBytes(path));
      int version = tree.required("formatVersion").asInt();
      if (version == 1 && tree instanceof ObjectNode fields) {
        fields.put("clusterVersion", ClusterVersion.FIRST.number());
      } else if (version != FORMAT_VERSION && version != BUCKET_FORMAT_VERSION) {
        throw new StateFile.UnsupportedVersionException(path, version, BUCKET_FORMAT_VERSION);
      }
      Release.CURRENT.checkReads(
          "--backup " + backupDirectory,
          new ClusterVersion(tree.required("clusterVersion").asInt()));
      return JSON.treeToValue(tree, BackupManifest.class);
    } catch (JacksonException e) {
      throw createDamageError(path, e.getOriginalMessage());
    }
  }

  /** Returns empty for a backup whose shards are at the barrier. */
  Optional<UploadedShards> readUpload(Disk disk, Path backupDirectory) {
    if (formatVersion != BUCKET_FORMAT_VERSION) {
      return Optional.empty();
    }
    Path path = backupDirectory.resolve(FILE_NAME);
    try {
      UploadedShards upload =
          JSON.treeToValue(
              JSON.readTree(disk.readAllBytes(path)).required(UPLOAD_FIELD), UploadedShards.class);
      if (upload == null || upload.shardCursors().size() != shards.size()) {
        throw createDamageError(path, "it lacks the cursor of a shard");
      }
      return Optional.of(upload);
    } catch (JacksonException e) {
      throw createDamageError(path, e.getOriginalMessage());
    }
  }

  /** Commits a backup in a bucket, or returns false if that has another one. */
  boolean createInBucket(ObjectDisk disk, Path backupDirectory, UploadedShards upload) {
    ObjectNode fields = JSON.valueToTree(this);
    fields.put("formatVersion", BUCKET_FORMAT_VERSION).set(UPLOAD_FIELD, JSON.valueToTree(upload));
    return disk.createFile(
        backupDirectory.resolve(FILE_NAME),
        JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(fields));
  }

  private static BackupException createDamageError(Path path, String reason) {
    return new BackupException(Kind.MISMATCH, "path=" + path + " is damaged: " + reason);
  }

  /** Returns {@code name} if it cannot leave the directory that it is resolved against. */
  static String requirePlainName(String name) {
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]*")) {
      throw new MalformedDataException("name='" + name + "' is not a plain file name");
    }
    return name;
  }

  static Path getShardDirectory(Path backupDirectory, int shardIndex) {
    return backupDirectory.resolve("shard-" + shardIndex);
  }

  /** Writes the manifest beside {@code workDirectory}, and puts it in effect once that is gone. */
  void replaceWorkDirectory(Disk disk, Path workDirectory) {
    Path pendingFile = workDirectory.resolveSibling(PENDING_FILE_NAME);
    Path backupDirectory = Objects.requireNonNull(workDirectory.getParent());
    disk.writeAtomically(
        pendingFile, JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
    disk.deleteRecursively(workDirectory);
    disk.syncDirectory(backupDirectory);
    disk.rename(pendingFile, backupDirectory.resolve(FILE_NAME));
    disk.syncDirectory(backupDirectory);
  }

  Cursor toCursor() {
    return new Cursor(clusterId, new LogPosition(position), HexFormat.fromHexDigitsToLong(logHash));
  }

  public long sumFileBytes() {
    return shards.stream().flatMap(List::stream).mapToLong(StoredFile::sizeBytes).sum();
  }
}
