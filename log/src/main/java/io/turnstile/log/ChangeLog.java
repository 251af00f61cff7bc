package io.turnstile.log;

import io.turnstile.runtime.Registration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A node's contiguous range of committed batches, in checksummed segment files. All methods are
 * thread-safe. The end cursor is the node's committed watermark.
 */
public interface ChangeLog {
  /** The retained batches: those after {@code start}, through {@code end}. */
  record Bounds(Cursor start, Cursor end) {}

  /** The outcome of {@link #append}. */
  enum AppendResult {
    APPENDED,
    DUPLICATE,
    GAP,
    DIVERGED,
    DISK_FULL,
    /** See {@link io.turnstile.runtime.VersionGate#tryAdmitVersion}. */
    VERSION_REFUSED
  }

  /** The outcome of {@link #read}. */
  sealed interface ReadResult {
    /** The next batches; empty if the cursor is at or beyond the end of the log. */
    record Batches(List<Batch> batches) implements ReadResult {}

    /** The cursor is before the start of the log. */
    record Purged() implements ReadResult {}

    /** The cursor's cluster ID or hash differs, or its position is not a batch boundary. */
    record Diverged() implements ReadResult {}

    /** The next batch fails its checksum on this disk. */
    record Damaged() implements ReadResult {}
  }

  /**
   * A read for a repair.
   *
   * @param laterCursors cursors of the damaged log after {@code cursor}, which identify its history
   */
  record RepairRequest(Cursor cursor, int maxBytes, List<Cursor> laterCursors) {}

  /**
   * A peer's answer to a {@link RepairRequest}.
   *
   * @param sharedCursors those of the request's {@code laterCursors} that the peer's log has
   * @param isObsolete whether the request's cursor precedes the peer's {@link #getOfferedBounds}
   */
  record RepairResponse(
      ReadResult result, List<Cursor> sharedCursors, boolean isObsolete, long recoveryCount) {}

  /** Prevents purging of the batches after a position. */
  interface Pin extends Registration {
    void moveTo(LogPosition position);
  }

  /** Returns the bounds, or empty before the first {@link #reset} and during any. */
  Optional<Bounds> getBounds();

  /**
   * Like {@link #getBounds}, for a log that has had bounds. While another thread resets the log,
   * and after a reset has failed, returns the bounds before that reset.
   */
  Bounds getLastBounds();

  /** Returns the committed watermark that survives power loss. It advances in the background. */
  LogPosition getDurablePosition();

  /** Makes the committed batches through {@code position} durable. Blocks unless they are. */
  void syncThrough(LogPosition position);

  /** Returns the position through which consensus, rather than {@link #append}, last committed. */
  LogPosition getConsensusPosition();

  /** Durably discards all batches; the log then starts and ends at {@code cursor}. Blocks. */
  void reset(Cursor cursor);

  /**
   * Appends a committed batch if it chains to the end cursor. Does not wait for fsync, and blocks
   * on the disk only while the background writer is too far behind. A batch from before a forced
   * recovery never replaces batches of that recovery, even uncommitted ones.
   */
  AppendResult append(Batch batch);

  /**
   * Reports that a peer has committed through {@code cursor}. If this node holds those batches
   * without knowing that, as after a restart, they become part of the log.
   */
  void confirmCommitted(Cursor cursor);

  /**
   * Reads the batches after {@code cursor}: at least one if any exists, then up to {@code
   * maxBytes}. Recent batches come from memory; older ones block on the disk.
   */
  ReadResult read(Cursor cursor, int maxBytes);

  /**
   * Reads {@code length} bytes at {@code offset} of the encoded batch of {@code batchBytes} that
   * follows {@code cursor}, without loading the rest of it. They are unverified, so the caller must
   * check the hash of the whole batch. Returns empty if only {@link #read} can locate it. Blocks.
   */
  Optional<byte[]> readBatchPart(Cursor cursor, int batchBytes, int offset, int length);

  /** Like {@link #read}, but returns empty instead of blocking on the disk. */
  Optional<ReadResult> readCached(Cursor cursor, int maxBytes);

  /** Returns the newest view appended, also if its batch was purged or appended before a crash. */
  Optional<Membership> getLatestMembership();

  /** Returns {@link Terms#getRecoveryCount} of the last batch, committed or not. */
  long getRecoveryCount();

  /**
   * Returns the committed end, or empty while a forced recovery has no committed batch: a log of
   * the discarded history can then have the same cursor.
   */
  Optional<Cursor> findEndOfCurrentHistory();

  /**
   * Returns whether a revocable pin keeps the whole log, as for a reader whose unread log begins on
   * a peer.
   */
  boolean isStartRevocablyPinned();

  /** Returns the operations on damaged entries. */
  LogRepair getRepair();

  /** Returns the position of the oldest consumer pin, or {@link LogPosition#MAX}. */
  LogPosition getConsumerPinPosition();

  /**
   * Like {@link #getBounds}, but starts after unrepairable damage once no irrevocable pin keeps it.
   * As after a purge, this node's shards then durably have every commit before the start.
   */
  Optional<Bounds> getOfferedBounds();

  /**
   * Calls {@code listener} serially and in order for each committed batch. It must return quickly.
   */
  Registration addListener(Consumer<Batch> listener);

  /** Creates a pin that retention always respects, for this node's own shards and copies. */
  Pin createPin(LogPosition position);

  /**
   * Creates a pin for a peer's benefit, which is ignored when the log takes most of the free disk
   * space.
   */
  Pin createRevocablePin(LogPosition position);

  /** Creates a pin for an archive or a feed. Only a lack of disk space revokes it, never damage. */
  Pin createConsumerPin(LogPosition position);

  /**
   * Like {@link #createRevocablePin}, but also ignored for damage, and once the log is larger than
   * the shards, which a lagging voter then copies sooner.
   */
  Pin createVoterPin(LogPosition position);

  /** Reports the size of the node's shards, which adaptive retention follows. */
  void setDataBytes(long sizeBytes);

  /** Returns the space that purging through {@code position} would free, in whole segments. */
  long getSegmentBytesThrough(LogPosition position);

  /** Returns the space that is freed when the disk is low: what no irrevocable pin keeps. */
  long getPurgeableBytes();

  /** Returns the free space of the log's disk, or {@link Long#MAX_VALUE} before there is a log. */
  long getFreeBytes();

  /**
   * Returns why the log takes no batches from peers at present: those that the shards have yet to
   * apply and flush fill most of the disk, and the shards need the rest to do so.
   */
  Optional<String> findAppendPause();

  /** Estimates the size of the retained batches after {@code position}. */
  long estimateBytesAfter(LogPosition position);
}
