package io.turnstile.membership.identity;

import io.turnstile.log.Batch;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.LogPosition;
import java.util.UUID;

/**
 * Keeps the machine's commit mark, by which one or two voters tell a restart of the process from a
 * restore of the directory. With more voters nothing reads the mark, and it stays unknown.
 */
final class CommitMarkWriter {
  private final Machine machine;
  private final ConsensusLog log;
  private volatile boolean isDirectoryCurrent;
  private volatile boolean isDirectoryOld;

  /** Confined to the log's listener calls, which are serial. */
  private LogPosition writtenMark = LogPosition.ZERO;

  CommitMarkWriter(Machine machine, ConsensusLog log) {
    this.machine = machine;
    this.log = log;
  }

  /** Compares the log with the previous process's mark. Blocks. */
  void loadMark(UUID diskId) {
    LogPosition mark = machine.readCommitMark(diskId);
    isDirectoryCurrent = !log.getState().last().position().isBefore(mark);
    isDirectoryOld = !isDirectoryCurrent && !mark.equals(Machine.UNKNOWN_COMMIT_MARK);
  }

  /** Returns whether the directory is known not to be an old image. */
  boolean isDirectoryCurrent() {
    return isDirectoryCurrent;
  }

  /** Returns whether a valid mark was beyond the log at the start. */
  boolean isDirectoryOld() {
    return isDirectoryOld;
  }

  void markDirectoryCurrent() {
    isDirectoryCurrent = true;
  }

  /** Precedes this process's first commit. */
  void start(UUID diskId) {
    var _ = log.addListener(batch -> writeMark(diskId, batch));
  }

  private void writeMark(UUID diskId, Batch batch) {
    LogPosition mark =
        isDirectoryCurrent && RollbackCheck.hasFewVoters(log.getState().committedVoters().size())
            ? batch.getEndCursor().position()
            : Machine.UNKNOWN_COMMIT_MARK;
    if (!mark.equals(writtenMark)) {
      machine.writeCommitMark(diskId, mark);
      writtenMark = mark;
    }
  }
}
