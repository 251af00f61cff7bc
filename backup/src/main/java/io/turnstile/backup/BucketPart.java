package io.turnstile.backup;

import io.turnstile.backup.BackupException.Kind;
import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.CommitPoint;
import io.turnstile.log.Cursor;
import io.turnstile.log.ImmutableSegmentWriter;
import io.turnstile.log.SegmentScrubber;
import io.turnstile.runtime.Environment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/** A log in a bucket, with one object for each upload. */
final class BucketPart implements ArchivePart {
  /** The archive's delay. A shorter one means more objects, which every reader lists. */
  static final Duration UPLOAD_INTERVAL = Duration.ofSeconds(10);

  private final Environment environment;
  private final ImmutableSegmentWriter writer;

  /** When the last {@link #sync} began, whether or not it had batches. */
  private long lastUploadNanos;

  BucketPart(Environment environment, ObjectDisk disk, Path directory) {
    this.environment = environment;
    writer =
        new ImmutableSegmentWriter(
            disk,
            directory,
            (path, contents) -> {
              if (!disk.createFile(path, contents)) {
                // This process had the lock, so a restart continues after that segment.
                throw new BackupException(
                    Kind.FAILURE,
                    "another process has written "
                        + new StorageLocation.Bucket(path)
                        + "; repeat the command");
              }
            });
    lastUploadNanos = environment.getClock().getMonotonicNanos();
  }

  @Override
  public Optional<ChangeLog.Bounds> getBounds() {
    return writer.getBounds();
  }

  @Override
  public CommitPoint getCommitPoint() {
    return writer.getCommitPoint();
  }

  @Override
  public void reset(Cursor start) {
    writer.reset(start);
  }

  @Override
  public void appendBatch(Batch batch) {
    batch
        .findLastMembership()
        .ifPresent(view -> environment.getVersionGate().admitVersion(view.clusterVersion()));
    writer.appendBatch(batch);
    if (writer.getPendingBytes() >= ObjectDisk.OBJECT_BYTES) {
      sync();
    }
  }

  @Override
  public CommitPoint sync() {
    lastUploadNanos = environment.getClock().getMonotonicNanos();
    writer.flush();
    return writer.getFlushedPoint();
  }

  @Override
  public CommitPoint syncIfDue() {
    if (environment.getClock().getMonotonicNanos() - lastUploadNanos >= UPLOAD_INTERVAL.toNanos()) {
      sync();
    }
    return writer.getFlushedPoint();
  }

  @Override
  public Optional<SegmentScrubber> enableVerification() {
    return Optional.empty();
  }

  /** Drops the batches in memory. They were never reported, so the nodes still have them. */
  @Override
  public void close() {}
}
