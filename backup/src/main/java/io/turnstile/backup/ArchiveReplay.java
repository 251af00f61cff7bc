package io.turnstile.backup;

import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.runtime.MalformedDataException;
import java.time.Instant;
import java.util.function.Consumer;

/**
 * Selects the records of an archive that follow a backup and precede a target: always a prefix of
 * the log.
 */
final class ArchiveReplay {
  private final LogArchive archive;
  private final BackupManifest backup;
  private final LogPosition lastPosition;
  private final Instant beforeTime;
  private final Consumer<Batch> consumer;

  /** The end of the last batch that the consumer has received, or the backup's cursor. */
  private Cursor end;

  /** Whether every commit through {@link #end} is known to precede {@link #beforeTime}. */
  private boolean isBeforeTime;

  private LogPosition checkedPosition = LogPosition.ZERO;

  /** Whether the last visited batch with a time was at or after {@link #beforeTime}. */
  private boolean hasReachedTime;

  private boolean hasUntimedCommit;

  private ArchiveReplay(
      LogArchive archive,
      BackupManifest backup,
      LogPosition lastPosition,
      Instant beforeTime,
      Consumer<Batch> consumer) {
    this.archive = archive;
    this.backup = backup;
    this.lastPosition = lastPosition;
    this.beforeTime = beforeTime;
    this.consumer = consumer;
    end = backup.toCursor();
    isBeforeTime = Instant.parse(backup.createdAt()).isBefore(beforeTime);
  }

  /**
   * Passes the batches to {@code consumer}, and returns the end of the last. Fails if a target is
   * outside the archive. A batch that contains {@code lastPosition} is cut, and so gets another
   * hash.
   *
   * @param lastPosition inclusive, or {@link LogPosition#MAX}
   * @param beforeTime exclusive, or {@link Instant#MAX}
   */
  static Cursor replayBatches(
      LogArchive archive,
      BackupManifest backup,
      LogPosition lastPosition,
      Instant beforeTime,
      Consumer<Batch> consumer) {
    var replay = new ArchiveReplay(archive, backup, lastPosition, beforeTime, consumer);
    if (!beforeTime.equals(Instant.MAX)) {
      replay.checkBatchesOfBackup();
    }
    archive.visitBatches(replay.end.position(), lastPosition, replay::visitBatch);
    replay.checkTarget();
    return replay.end;
  }

  /** Checks the readable batches that the backup includes. The restore replays none of them. */
  private void checkBatchesOfBackup() {
    for (LogPosition start : archive.listSegmentStarts()) {
      if (!start.isBefore(checkedPosition) && start.isBefore(end.position())) {
        try {
          archive.visitBatches(start.plus(1), end.position(), this::checkBatchOfBackup);
          return;
        } catch (MalformedDataException _) {
          // The check continues at the segment after the damage.
        }
      }
    }
  }

  /** Times can decrease along the log, so a later batch says nothing about the backup's commits. */
  private boolean checkBatchOfBackup(Batch batch) {
    if (!LogArchive.getTime(batch).isBefore(beforeTime) && hasCommit(batch)) {
      throw BackupException.createInvalidValueError(
          "--before-time",
          "it precedes the backup, which has a commit with time=%s after position=%s; use an earlier backup, or --before-position"
              .formatted(LogArchive.getTime(batch), batch.getPreviousCursor().position()));
    }
    checkedPosition = batch.getEndCursor().position();
    return true;
  }

  private static boolean hasCommit(Batch batch) {
    return !batch.hasControlRecords()
        || batch.decodeRecords().stream().anyMatch(LogRecord.Commit.class::isInstance);
  }

  private boolean visitBatch(Batch batch) {
    if (batch.getEpochMicros() == 0) {
      hasUntimedCommit |= hasCommit(batch);
      isBeforeTime = isBeforeTime && !hasCommit(batch);
    } else {
      hasReachedTime = !LogArchive.getTime(batch).isBefore(beforeTime);
      if (hasReachedTime && batch.getEndCursor().equals(end)) {
        isBeforeTime = false;
        return false;
      }
      // Only a commit ends the replay: a clock that was ahead may have stamped any other batch.
      // Such a batch can finalize an upgrade, so it is replayed only if an earlier time follows.
      if (hasReachedTime) {
        return !hasCommit(batch);
      }
      isBeforeTime = true;
    }
    LogPosition previousPosition = batch.getPreviousCursor().position();
    if (end.position().isBefore(previousPosition)) {
      archive.visitBatches(end.position().plus(1), previousPosition, this::replayBatch);
    }
    return replayBatch(batch);
  }

  private boolean replayBatch(Batch batch) {
    if (!batch.getEndCursor().equals(end)) {
      Batch kept =
          batch.getEndCursor().position().isAfter(lastPosition)
              ? Batch.create(
                  batch.getTerm(),
                  batch.getPreviousCursor(),
                  batch
                      .decodeRecords()
                      .subList(0, (int) (lastPosition.value() - end.position().value())))
              : batch;
      consumer.accept(kept);
      end = kept.getEndCursor();
    }
    return true;
  }

  private void checkTarget() {
    String tooEarly =
        end.equals(backup.toCursor()) || !hasUntimedCommit
            ? "it precedes the backup, at position=%d and time=%s; use an earlier backup"
                .formatted(backup.position(), backup.createdAt())
            : "an earlier release wrote that part of the log, without times; use --before-position";
    String tooLate =
        "the archive ends earlier, at position="
            + end.position()
            + "; omit the option to restore all of it";
    if (!lastPosition.equals(LogPosition.MAX) && !lastPosition.equals(end.position())) {
      throw BackupException.createInvalidValueError(
          "--before-position", lastPosition.isBefore(end.position()) ? tooEarly : tooLate);
    }
    if (!beforeTime.equals(Instant.MAX) && !(isBeforeTime && hasReachedTime)) {
      throw BackupException.createInvalidValueError(
          "--before-time", hasReachedTime ? tooEarly : tooLate);
    }
  }
}
