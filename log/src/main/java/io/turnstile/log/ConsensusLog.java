package io.turnstile.log;

import java.util.List;
import java.util.Optional;

/**
 * The change log as the Raft log: its committed batches are followed by an uncommitted suffix,
 * which no method of {@link ChangeLog} exposes. The suffix is always in memory too. A committed
 * batch from {@link #append} commits or replaces the start of the suffix, on any thread.
 *
 * <p>Methods are thread-safe, and do no I/O unless they state that they block.
 */
public interface ConsensusLog extends ChangeLog {
  LogState getState();

  CommitPoint getCommitPoint();

  /**
   * Closes the files, runs {@code whileClosed}, and recovers the log that the directory then holds,
   * if any. Unsynced batches are dropped. Readers see it as a {@link #reset}. Blocks.
   */
  void reopen(Runnable whileClosed);

  /**
   * Durably takes from {@code point} the term, voters and view that this log lacks because they
   * precede its start. The log must have committed {@code point.cursor()}. Blocks.
   */
  void completeCommitPoint(CommitPoint point);

  /** Returns whether {@code cursor} is a boundary of the batches in memory, committed or not. */
  boolean contains(Cursor cursor);

  /** Like {@link #readCached}, but continues through the uncommitted suffix. */
  Optional<ReadResult> readCachedWithSuffix(Cursor cursor, int maxBytes);

  /**
   * Makes {@code batch} part of the log, and removes any uncommitted batches that conflict with it.
   * Returns false, and changes nothing, unless the log already has the batch, or has its previous
   * cursor at or after the committed watermark. A batch that raises the cluster version blocks, and
   * is refused unless {@link io.turnstile.runtime.VersionGate#tryAdmitVersion} succeeds.
   */
  boolean appendUncommitted(Batch batch);

  /** Commits the batches that end at or before {@code position}, and calls the listeners. */
  void commit(LogPosition position);

  /**
   * Writes and syncs all batches, into preallocated space. Blocks. After a failed write the synced
   * position stays behind, {@link #findDiskProblem} reports the cause, and the log retries.
   */
  void flush();

  /** Returns whether the batches that wait for the disk exceed their share of the cache. */
  boolean isBacklogged();

  /** Returns why the log should take no further batch: a failed write, or little free space. */
  Optional<String> findDiskProblem();

  /**
   * Durably sets the voters of a log without a voter change, for as long as it ends at {@code end}.
   * Release 0.1.0 changed voters outside the batches, so any other end can have other voters.
   * Blocks.
   */
  void initializeVoters(Cursor end, List<Voter> voters);
}
