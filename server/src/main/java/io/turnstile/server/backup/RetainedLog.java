package io.turnstile.server.backup;

import java.util.Map;
import java.util.UUID;

/**
 * What {@code node remove} compares, so that it keeps a copy of each archive's unread log.
 *
 * @param logStartPosition the position after which the node's log begins
 * @param logEndPosition the position of the log's last committed record
 * @param archivePositions by archive ID; for one before {@code logStartPosition}, the node keeps
 *     its whole log
 */
public record RetainedLog(
    long logStartPosition, long logEndPosition, Map<UUID, Long> archivePositions) {
  /**
   * Returns whether the archive can continue here, if another node knows it at {@code position}.
   * Without its own position of the archive, this node would not protect the log.
   */
  public boolean canContinueArchive(UUID archiveId, long position) {
    Long ownPosition = archivePositions.get(archiveId);
    return ownPosition != null && (logStartPosition <= position || ownPosition > logStartPosition);
  }

  /**
   * Returns whether this log replaces one that ends at {@code endPosition}. A node that lags can
   * lose its only source of the remainder together with that log.
   */
  public boolean canContinueArchiveThrough(UUID archiveId, long position, long endPosition) {
    return canContinueArchive(archiveId, position) && logEndPosition >= endPosition;
  }
}
