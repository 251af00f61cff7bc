package io.turnstile.log;

import io.turnstile.log.ChangeLog.RepairRequest;
import io.turnstile.log.ChangeLog.RepairResponse;
import io.turnstile.runtime.Disk;
import java.util.List;
import java.util.Optional;

/** Finds, repairs and discards the damaged entries of a {@link ChangeLog}. Thread-safe. */
public interface LogRepair {
  /** Returns the cursor before the unrepaired batch that a read found damaged most recently. */
  Optional<Cursor> findDamage();

  /**
   * Returns a position at or after the end of the damage that {@link #findDamage} reports. A shard
   * at an earlier position cannot pass the damage.
   */
  Optional<LogPosition> findDamageEnd();

  /** Returns the request for a peer's batches after {@code damage}. Does not block. */
  RepairRequest createRepairRequest(Cursor damage, int maxBytes);

  /** Answers a peer's request. Blocks. */
  RepairResponse readForRepair(RepairRequest request);

  /**
   * Overwrites damaged entries with a peer's batches after {@link #findDamage}. Writes only those
   * whose hash chain leads to a hash of the index, an intact entry, the segment's end, or one of
   * {@code sharedCursors}, which the peer's log must have. Blocks.
   */
  void repair(List<Batch> batches, List<Cursor> sharedCursors);

  /** Returns whether the entry after {@code damage} was overwritten and is still unreadable. */
  boolean isUnreadableAfterRepair(Cursor damage);

  /** Reads the damaged entry again. If it is intact, clears the damage and its mark. Blocks. */
  void recheckDamage();

  /** Reports that no peer has repaired the batch after {@code damage}. Does not block. */
  void markUnrepairable(Cursor damage);

  /**
   * Purges through the damaged segment, when no peer retains it and no pin keeps any of it. Ends
   * that segment, so that the peer and the pins can pass it before a later call. Blocks.
   *
   * @param peerPosition a peer durably has all commits through here; nothing after it is purged
   */
  void discardDamage(LogPosition peerPosition);

  /**
   * Reads from disk the committed batches of the segment that continues {@code position}, or of the
   * first one if that is purged. Returns the position through which the log is intact, or empty for
   * damage after {@code position}, which {@link #findDamage} then reports. Blocks.
   */
  Optional<LogPosition> verifySegmentAfter(LogPosition position);

  /**
   * Returns the status of the segment file that continues {@code position}, or empty if that file
   * is missing or has known damage. Blocks.
   */
  Optional<Disk.FileStatus> findSegmentStatusAfter(LogPosition position);

  /** Returns how many unreadable entries have been found since the log was opened. */
  long getDamageCount();
}
