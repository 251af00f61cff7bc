package io.turnstile.membership.identity;

import io.turnstile.log.ConsensusLog;
import io.turnstile.log.LogPosition;
import java.util.Optional;
import java.util.UUID;

/**
 * Keeps the machine's commit mark, by which one or two voters tell a restart of the process from a
 * restore of the directory. With more voters nothing reads the mark, and it stays unknown.
 */
final class CommitMarkWriter {
  private final Machine machine;
  private final ConsensusLog log;
  private volatile boolean isDirectoryCurrent;
  private volatile Optional<LogPosition> unreachedMark = Optional.empty();

  /** Guarded by {@code this}. */
  private LogPosition writtenMark = LogPosition.ZERO;

  CommitMarkWriter(Machine machine, ConsensusLog log) {
    this.machine = machine;
    this.log = log;
  }

  /** Compares the log with the previous process's mark. Blocks. */
  void loadMark(UUID diskId) {
    LogPosition mark = machine.readCommitMark(diskId);
    LogPosition logEnd = log.getState().last().position();
    isDirectoryCurrent = !logEnd.isBefore(mark);
    LogPosition lowerBound =
        mark.equals(Machine.UNKNOWN_COMMIT_MARK) ? machine.readCommitLowerBound(diskId) : mark;
    unreachedMark = Optional.of(lowerBound).filter(logEnd::isBefore);
  }

  /** Returns an earlier process's mark, if it is beyond the end of the log. */
  Optional<LogPosition> getUnreachedMark() {
    return unreachedMark;
  }

  /** Returns whether the directory is known not to be an old image. */
  boolean isDirectoryCurrent() {
    return isDirectoryCurrent;
  }

  synchronized void markDirectoryCurrent(UUID diskId) {
    if (unreachedMark.isPresent()) {
      unreachedMark = Optional.empty();
      machine.writeCommitMark(diskId, Machine.UNKNOWN_COMMIT_MARK);
    }
    isDirectoryCurrent = true;
  }

  /**
   * Follows the commit of a forced recovery in this process, which makes its log the newest one.
   * Writes the mark at once, because a restart can precede the next commit.
   */
  synchronized void markRecovered(UUID diskId) {
    markDirectoryCurrent(diskId);
    writeMark(diskId, log.getState().committed().position());
  }

  /** Precedes this process's first commit. */
  void start(UUID diskId) {
    var _ = log.addListener(batch -> writeMark(diskId, batch.getEndCursor().position()));
  }

  private synchronized void writeMark(UUID diskId, LogPosition committedPosition) {
    // A restart during the catch-up must find the same evidence.
    if (unreachedMark.isPresent()) {
      if (committedPosition.isBefore(unreachedMark.get())) {
        return;
      }
      unreachedMark = Optional.empty();
    }
    LogPosition mark =
        isDirectoryCurrent && RollbackCheck.hasFewVoters(log.getState().committedVoters().size())
            ? committedPosition
            : Machine.UNKNOWN_COMMIT_MARK;
    if (!mark.equals(writtenMark)) {
      machine.writeCommitMark(diskId, mark);
      writtenMark = mark;
    }
  }
}
