package io.turnstile.cli.backup;

import io.turnstile.cli.Options;
import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import java.time.Instant;
import java.util.function.Consumer;

/**
 * Selects the records of an archive that follow a backup and precede a target: always a prefix of
 * the log.
 */
final class ArchiveReplay {
  private final BackupManifest backup;
  private final LogPosition lastPosition;
  private final Instant beforeTime;
  private final Consumer<Batch> consumer;
  private Cursor end;

  /** Whether every commit through {@link #end} is known to precede {@link #beforeTime}. */
  private boolean isBeforeTime;

  private boolean hasReachedTime;

  private ArchiveReplay(
      BackupManifest backup,
      LogPosition lastPosition,
      Instant beforeTime,
      Consumer<Batch> consumer) {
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
    var replay = new ArchiveReplay(backup, lastPosition, beforeTime, consumer);
    archive.visitBatches(replay.end.position(), lastPosition, replay::visitBatch);
    replay.checkTarget();
    return replay.end;
  }

  private boolean visitBatch(Batch batch) {
    if (!LogArchive.getTime(batch).isBefore(beforeTime)) {
      hasReachedTime = true;
      isBeforeTime &= !batch.getEndCursor().equals(end);
      return false;
    }
    if (batch.getEpochMicros() != 0) {
      isBeforeTime = true;
    } else if (isBeforeTime) {
      isBeforeTime = batch.decodeRecords().stream().noneMatch(LogRecord.Commit.class::isInstance);
    }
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
        end.equals(backup.toCursor())
            ? "it precedes the backup, at position=%d and time=%s; use an earlier backup"
                .formatted(backup.position(), backup.createdAt())
            : "an earlier release wrote that part of the log, without times; use --before-position";
    String tooLate =
        "the archive ends earlier, at position="
            + end.position()
            + "; omit the option to restore all of it";
    if (!lastPosition.equals(LogPosition.MAX) && !lastPosition.equals(end.position())) {
      throw Options.createInvalidValueError(
          "--before-position", lastPosition.isBefore(end.position()) ? tooEarly : tooLate);
    }
    if (!beforeTime.equals(Instant.MAX) && !(isBeforeTime && hasReachedTime)) {
      throw Options.createInvalidValueError("--before-time", hasReachedTime ? tooEarly : tooLate);
    }
  }
}
