package io.turnstile.replication;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLog.AppendResult;
import io.turnstile.log.LogPosition;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Appends a subscription's batches to the change log, to which consensus also commits on a voter,
 * and tracks how far the cluster is known to have committed. Thread-safe.
 */
final class BatchAppender {
  /** A position that is committed in one history. A forced recovery reuses positions. */
  private record Report(long recoveryCount, LogPosition position) {
    static final Report NONE = new Report(0, LogPosition.ZERO);

    Report selectLater(Report other) {
      return other.recoveryCount > recoveryCount
              || (other.recoveryCount == recoveryCount && other.position.isAfter(position))
          ? other
          : this;
    }
  }

  private final ChangeLog changeLog;
  private final AtomicReference<Report> latestReport = new AtomicReference<>(Report.NONE);
  private final AtomicLong appendedBytes = new AtomicLong();
  private final AtomicLong fragmentCount = new AtomicLong();
  private volatile boolean isDiskFull;
  private boolean isEnabled = true;

  BatchAppender(ChangeLog changeLog) {
    this.changeLog = changeLog;
    var _ =
        changeLog.addListener(
            batch -> {
              appendedBytes.addAndGet(batch.getBytes().length);
              isDiskFull = false;
            });
  }

  synchronized void setEnabled(boolean shouldAppend) {
    isEnabled = shouldAppend;
    if (!shouldAppend) {
      // The log is about to be reset, so what was learned about its history no longer holds.
      latestReport.set(Report.NONE);
    }
  }

  synchronized AppendResult appendReceived(Batch batch) {
    AppendResult result = isEnabled ? changeLog.append(batch) : AppendResult.GAP;
    isDiskFull = result == AppendResult.DISK_FULL;
    return result;
  }

  /** Counts a fragment, unless it repeats a batch that the disk had no space for. */
  void recordFragment() {
    if (!isDiskFull) {
      fragmentCount.incrementAndGet();
    }
  }

  long getFragmentCount() {
    return fragmentCount.get();
  }

  /** Returns the size of all batches committed to the log, from either source. */
  long getAppendedBytes() {
    return appendedBytes.get();
  }

  void raiseKnownCommittedPosition(LogPosition position, long recoveryCount) {
    latestReport.accumulateAndGet(new Report(recoveryCount, position), Report::selectLater);
  }

  /**
   * Returns the highest position that a peer reported as committed, unless a recovery in this log
   * has discarded it.
   */
  LogPosition getKnownCommittedPosition() {
    Report report = latestReport.get();
    return report.recoveryCount() < changeLog.getRecoveryCount()
        ? LogPosition.ZERO
        : report.position();
  }
}
