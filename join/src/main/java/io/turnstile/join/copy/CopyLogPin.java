package io.turnstile.join.copy;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.snapshot.SnapshotManifest;
import java.util.Collections;
import java.util.List;

/**
 * Keeps the change log that continues from the snapshot of one {@link ShardCopy}, or from any
 * snapshot that it may still accept. Confined to the lifecycle's event loop.
 */
final class CopyLogPin {
  private final ChangeLog changeLog;
  private final ChangeLog.Pin pin;

  /** The next snapshot must not be older, because the log before it is no longer pinned. */
  private LogPosition releasedPosition = LogPosition.ZERO;

  CopyLogPin(ChangeLog changeLog) {
    this.changeLog = changeLog;
    pin = changeLog.createPin(getLogStart().position());
  }

  /** Returns the lowest position (inclusive) that the next snapshot may have. */
  LogPosition getMinimumSnapshotPosition() {
    return Collections.max(List.of(releasedPosition, getLogStart().position()));
  }

  /** Checks only the cursor's position. The store compares its hash when the log reaches it. */
  boolean isWithinLog(SnapshotManifest manifest) {
    Cursor start = getLogStart();
    return manifest.cursor().clusterId().equals(start.clusterId())
        && !manifest.cursor().position().isBefore(start.position());
  }

  void moveToSnapshot(SnapshotManifest manifest) {
    pin.moveTo(manifest.cursor().position());
  }

  /** Unpins the log through its present end. */
  void releaseLog() {
    releaseThrough(getLogEnd());
  }

  /**
   * Like {@link #releaseLog}, but only if that lets a segment after {@code manifest}'s cursor be
   * purged. Returns whether it does, in which case that snapshot must be abandoned.
   */
  boolean tryReleaseSegments(SnapshotManifest manifest) {
    LogPosition end = getLogEnd();
    if (changeLog.getSegmentBytesThrough(end)
        <= changeLog.getSegmentBytesThrough(manifest.cursor().position())) {
      return false;
    }
    releaseThrough(end);
    return true;
  }

  void cancel() {
    pin.cancel();
  }

  LogPosition getLogEnd() {
    return changeLog.getLastBounds().end().position();
  }

  private void releaseThrough(LogPosition position) {
    releasedPosition = position;
    pin.moveTo(position);
  }

  private Cursor getLogStart() {
    return changeLog.getLastBounds().start();
  }
}
