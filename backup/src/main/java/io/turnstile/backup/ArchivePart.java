package io.turnstile.backup;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.CommitPoint;
import io.turnstile.log.Cursor;
import io.turnstile.log.SegmentScrubber;
import io.turnstile.log.SegmentedChangeLog;
import io.turnstile.runtime.Environment;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.Optional;

/** The part of a {@link LogArchive} that is being written. Methods block. */
interface ArchivePart extends AutoCloseable {
  /** Continues the last part, or creates the first. */
  static ArchivePart openLastPart(Environment environment, LogArchive archive) {
    return archive.disk() instanceof ObjectDisk disk
        ? new BucketPart(environment, disk, archive.prepareLastPart())
        : new DirectoryPart(archive.openLastPart(environment, DirectoryPart.CONFIGURATION));
  }

  static ArchivePart createNextPart(Environment environment, LogArchive archive) {
    Path directory = archive.getNextPartDirectory();
    return archive.disk() instanceof ObjectDisk disk
        ? new BucketPart(environment, disk, directory)
        : new DirectoryPart(
            SegmentedChangeLog.open(environment, directory, DirectoryPart.CONFIGURATION));
  }

  /** Returns empty until the part has a start. */
  Optional<ChangeLog.Bounds> getBounds();

  /** Returns the state after the last appended batch. */
  CommitPoint getCommitPoint();

  /** Makes a part without a batch begin after {@code start}. */
  void reset(Cursor start);

  void appendBatch(Batch batch);

  /**
   * Makes all batches durable, and visible to the archive's readers. Returns the state after them.
   */
  CommitPoint sync();

  /** Like {@link #sync}, but may defer that. Returns the state after the last durable batch. */
  CommitPoint syncIfDue();

  /** Returns empty if the storage checks its files itself. */
  Optional<SegmentScrubber> enableVerification();

  @Override
  void close();

  /** An ordinary change log. */
  record DirectoryPart(SegmentedChangeLog log) implements ArchivePart {
    /** Without a pin, a change log purges only after a reset, and these limits prevent that too. */
    private static final ChangeLogConfiguration CONFIGURATION =
        new ChangeLogConfiguration(
            Long.MAX_VALUE, ChronoUnit.FOREVER.getDuration(), 256 << 20, 32 << 20, 0);

    @Override
    public Optional<ChangeLog.Bounds> getBounds() {
      return log.getBounds();
    }

    @Override
    public CommitPoint getCommitPoint() {
      return log.getCommitPoint();
    }

    @Override
    public void reset(Cursor start) {
      log.reset(start);
    }

    @Override
    public void appendBatch(Batch batch) {
      new LogCopier(log).appendBatch(batch);
    }

    @Override
    public CommitPoint sync() {
      log.syncAndVerify();
      return getCommitPoint();
    }

    @Override
    public CommitPoint syncIfDue() {
      return sync();
    }

    @Override
    public Optional<SegmentScrubber> enableVerification() {
      return Optional.of(log.enableVerification());
    }

    @Override
    public void close() {
      log.close();
    }
  }
}
