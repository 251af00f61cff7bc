package io.turnstile.sql;

import io.turnstile.sql.executor.LockedRowTracker;
import io.turnstile.sql.executor.StaleSnapshotException;
import io.turnstile.sql.expression.Frame;
import io.turnstile.transaction.Transaction;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a locking query under a cursor or a portal's row limit, which were locked at its
 * start. As in PostgreSQL, a row that the transaction has changed before its fetch is skipped, and
 * counts for neither {@code LIMIT} nor {@code OFFSET}. See {@link LockedRowTracker}.
 */
final class RecheckedResult implements StatementResult {
  /** Stays open after its last row, because it holds the memory reservations of the cursor. */
  private final PlanResult firstRun;

  private final LockedRowTracker tracker;
  private final Transaction transaction;
  private final ExecutionContext context;
  private final Supplier<Frame> frameFactory;
  private final LaterWrites laterWrites;

  /** Under other settings, a replay would not reproduce the fetched rows. */
  private final ExecutionContext.SettingsSnapshot firstRunSettings;

  /** The settings of the select list, unless they are {@code firstRunSettings}. */
  private ExecutionContext.@Nullable SettingsSnapshot outputSettings;

  private @Nullable PlanResult resumedRun;
  private boolean areSequencesChecked;
  private boolean isExhausted;
  private long rowCount;

  RecheckedResult(
      PlanResult firstRun,
      LockedRowTracker tracker,
      Transaction transaction,
      ExecutionContext context,
      Supplier<Frame> frameFactory) {
    this.firstRun = firstRun;
    this.tracker = tracker;
    this.transaction = transaction;
    this.context = context;
    this.frameFactory = frameFactory;
    firstRunSettings = context.captureSettings();
    laterWrites = new LaterWrites(transaction);
    tracker.setChangeTest(laterWrites::containsKey);
    WriteBoundary boundary = context.findWriteBoundary();
    if (boundary != null && boundary.getTransaction().equals(transaction)) {
      laterWrites.startAtBoundary(boundary);
    }
  }

  @Override
  public List<ResultColumn> getColumns() {
    return firstRun.getColumns();
  }

  @Override
  public void prepareFetch(long count) {
    areSequencesChecked = false;
  }

  @Override
  public @Nullable Object @Nullable [] nextRow() {
    @Nullable Object[] row = isExhausted ? null : readRow();
    isExhausted = row == null;
    rowCount += isExhausted ? 0 : 1;
    if (isExhausted || !tracker.dependsOnLaterWrites()) {
      laterWrites.close();
    }
    return row;
  }

  private @Nullable Object @Nullable [] readRow() {
    if (rowCount == 0 || !tracker.isSorted()) {
      outputSettings = firstRunSettings.isCurrent() ? null : context.captureSettings();
    }
    while (resumedRun == null) {
      switch (tracker.checkNextRow(laterWrites.hasStarted())) {
        case RETURN -> {
          @Nullable Object[] row = firstRun.nextRow();
          return tracker.getDependentOutputs().tryRestoreNextInputs()
              ? applySettings(firstRun, row)
              : row;
        }
        case SKIP -> {
          firstRun.nextRow();
          tracker.getDependentOutputs().tryRestoreNextInputs();
        }
        case RESUME -> {
          tracker.requireResumable();
          Frame frame = frameFactory.get();
          tracker.resumeQuery(frame, firstRun.getPlan().query(), rowCount);
          resumedRun = firstRun.replaceRun(frame, rowCount);
          resumedRun.endMemoryAllowance();
        }
      }
    }
    return applySettings(resumedRun, computeRow(resumedRun));
  }

  private @Nullable Object @Nullable [] applySettings(
      PlanResult run, @Nullable Object @Nullable [] row) {
    if (row == null || outputSettings == null) {
      return row;
    }
    return outputSettings.runWithin(
        () -> tracker.getDependentOutputs().recomputeRow(run.getFrame(), row));
  }

  private @Nullable Object @Nullable [] computeRow(PlanResult run) {
    try {
      // A subquery that is not tracked can lock rows too.
      transaction.setLockTimeout(context.getLockTimeout());
      Optional<@Nullable Object[]> row = runAsFirstRun(() -> Optional.ofNullable(run.nextRow()));
      if (run.usesSequences() && !areSequencesChecked) {
        areSequencesChecked = true;
        StatementRepeater.checkCatalogIsCurrent(transaction, context);
      }
      return row.orElse(null);
    } catch (StaleSnapshotException _) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent update");
    }
  }

  /** Calls {@code step} with the settings and the visible writes of the first run. */
  private <T> T runAsFirstRun(Supplier<T> step) {
    return firstRunSettings.runWithin(() -> laterWrites.runHidden(step));
  }

  @Override
  public String getCommandTag() {
    return "SELECT " + rowCount;
  }

  @Override
  public void materialize() {
    if (resumedRun == null) {
      firstRun.materialize();
    }
  }

  /** The first run is buffered, and the second one can continue on a newer snapshot. */
  @Override
  public void detachFromTransaction() {}

  @Override
  public long getLockSavepointNumber() {
    return isExhausted ? 0 : tracker.getLockSavepointNumber();
  }

  @Override
  public void hideLaterWrites() {
    if (!laterWrites.hasStarted() && tracker.dependsOnLaterWrites()) {
      laterWrites.startAtNextWrite();
    }
    if (!tracker.mayResume()) {
      tryReleaseSavepoint();
    }
  }

  @Override
  public boolean releaseRetainedWrites() {
    return laterWrites.shouldReleaseSavepoint()
        && runAsFirstRun(() -> tracker.tryReadAhead(frameFactory, firstRun.getPlan().query()))
        && tryReleaseSavepoint();
  }

  private boolean tryReleaseSavepoint() {
    boolean isReleased =
        laterWrites.tryReleaseSavepoint(
            tracker::streamRemainingKeys, firstRun::reserveForParameters);
    if (isReleased) {
      tracker.endTableReads();
    }
    return isReleased;
  }

  @Override
  public void endMemoryAllowance() {
    firstRun.endMemoryAllowance();
  }

  @Override
  public void reserveForParameters(long sizeBytes) {
    firstRun.reserveForParameters(sizeBytes);
  }

  @Override
  public void close() {
    isExhausted = true;
    laterWrites.close();
    if (resumedRun != null) {
      resumedRun.close();
    }
    firstRun.close();
  }
}
