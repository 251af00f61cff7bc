package io.turnstile.server.backup;

import io.turnstile.log.RetentionSlot;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;

/**
 * What {@code node remove} compares, so that it keeps a copy of the unread log of each archive and
 * feed. For a position before {@code logStartPosition}, the node keeps its whole log.
 *
 * @param logStartPosition the position after which the node's log begins
 * @param logEndPosition the position of the log's last committed record
 * @param archivePositions by archive ID
 * @param feedPositions by retention slot name, without the lost slots; 0.4.0 reports none
 */
public record RetainedLog(
    long logStartPosition,
    long logEndPosition,
    Map<UUID, Long> archivePositions,
    Map<String, Long> feedPositions) {
  public RetainedLog {
    feedPositions = Objects.requireNonNullElse(feedPositions, Map.of());
  }

  /** Returns the positions of the archives and the feeds by retention slot name. */
  public Map<String, Long> listSlotPositions() {
    Map<String, Long> positions = new TreeMap<>(feedPositions);
    archivePositions.forEach(
        (archiveId, position) ->
            positions.put(RetentionSlot.getArchiveSlotName(archiveId), position));
    return positions;
  }

  /**
   * Returns whether the slot's reader can continue here, if another node knows the slot at {@code
   * position}. Without its own position of an archive, this node would not protect the log. A
   * feed's slot exists only in the log, so it also reaches a node that does not report it.
   */
  public boolean canContinueSlot(String slotName, long position) {
    Long ownPosition = listSlotPositions().get(slotName);
    return ownPosition == null
        ? !RetentionSlot.isArchiveSlotName(slotName) && logStartPosition <= position
        : logStartPosition <= position || ownPosition > logStartPosition;
  }

  /**
   * Returns whether this log replaces one that ends at {@code endPosition}. A node that lags can
   * lose its only source of the remainder together with that log.
   */
  public boolean canContinueSlotThrough(String slotName, long position, long endPosition) {
    return canContinueSlot(slotName, position) && logEndPosition >= endPosition;
  }
}
