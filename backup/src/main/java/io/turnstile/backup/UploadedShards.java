package io.turnstile.backup;

import io.turnstile.backup.BackupManifest.StoredFile;
import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.MalformedDataException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * What the manifest of a backup in a bucket adds. Each shard is stored at a cursor of its own, with
 * the log that brings all to the barrier.
 *
 * @param directoryName holds the shards and the log; each attempt has its own
 * @param pieceBytes the size of the objects into which each file is split
 * @param logStart the cursor after which the stored log begins
 * @param shardCursors ascending, from {@code logStart} on
 * @param shardDigests the source's, at the barrier
 */
record UploadedShards(
    String directoryName,
    int pieceBytes,
    StoredCursor logStart,
    List<StoredCursor> shardCursors,
    List<Long> shardDigests) {
  /** A cursor of the backup's cluster; {@code logHash} is hexadecimal. */
  record StoredCursor(long position, String logHash) {
    StoredCursor {
      var _ = HexFormat.fromHexDigitsToLong(logHash);
    }

    static StoredCursor of(Cursor cursor) {
      return new StoredCursor(cursor.position().value(), HexFormat.of().toHexDigits(cursor.hash()));
    }

    Cursor toCursor(UUID clusterId) {
      return new Cursor(
          clusterId, new LogPosition(position), HexFormat.fromHexDigitsToLong(logHash));
    }
  }

  static final String DIRECTORY_PREFIX = "data-";

  UploadedShards {
    if (!directoryName.matches(DIRECTORY_PREFIX + Disk.UUID_PATTERN)
        || pieceBytes < 1
        || shardCursors.size() != shardDigests.size()) {
      throw new IllegalArgumentException(
          "directoryName='%s', pieceBytes=%d or the list of shards is invalid"
              .formatted(directoryName, pieceBytes));
    }
  }

  static Path getLogDirectory(Path dataDirectory) {
    return dataDirectory.resolve("log-000001");
  }

  /** Returns the objects of a file, in order. An empty file has none. */
  static List<Path> listPieces(Path shardDirectory, String name, long sizeBytes, int pieceBytes) {
    return LongStream.range(0, Math.ceilDiv(sizeBytes, pieceBytes))
        .mapToObj(
            index -> shardDirectory.resolve(String.format(Locale.ROOT, "%s.%06d", name, index)))
        .toList();
  }

  List<Path> listPieces(Path backupDirectory, int shardIndex, StoredFile file) {
    return listPieces(
        BackupManifest.getShardDirectory(backupDirectory.resolve(directoryName), shardIndex),
        file.name(),
        file.sizeBytes(),
        pieceBytes);
  }

  /** Passes the stored log to {@code consumer}, and fails unless it ends at {@code barrier}. */
  void visitLog(Disk disk, Path backupDirectory, Cursor barrier, Consumer<Batch> consumer) {
    var end = new AtomicReference<>(logStart.toCursor(barrier.clusterId()));
    Path dataDirectory = backupDirectory.resolve(directoryName);
    new LogArchive(disk, dataDirectory)
        .visitBatches(
            LogPosition.ZERO,
            barrier.position(),
            batch -> {
              if (!end.get().equals(batch.getPreviousCursor())) {
                return false;
              }
              end.set(batch.getEndCursor());
              consumer.accept(batch);
              return true;
            });
    if (!barrier.equals(end.get())) {
      throw new MalformedDataException(
          "the backup is damaged: the log in directory=%s ends at cursor=%s; expected %s"
              .formatted(dataDirectory, end.get(), barrier));
    }
  }
}
