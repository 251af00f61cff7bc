package io.turnstile.transaction.client;

import io.turnstile.consensus.core.EntryId;
import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Terms;
import io.turnstile.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;

/** Finds one incarnation's commits in the change log, to resolve submissions without a reply. */
final class CommitScanner {
  private static final int READ_BYTES = 4 << 20;
  private static final Duration END_POLL_INTERVAL = Duration.ofMillis(2);
  private static final Duration REPAIR_POLL_INTERVAL = Duration.ofMillis(200);

  private final ChangeLog changeLog;
  private final EventLoop eventLoop;
  private final Executor workers;
  private final BiPredicate<LogKey, EntryId> isMatch;
  private final int maxMatchCount;
  private final long endPosition;
  private final long minRecoveryCount;
  private final Map<LogKey, Long> commitPositions = new HashMap<>();
  private final CompletableFuture<Map<LogKey, Long>> result = new CompletableFuture<>();
  private final ChangeLog.Pin pin;
  private Cursor cursor;
  private long cursorRecoveryCount;

  /**
   * Prepares a scan after {@code start}, through {@code endPosition}.
   *
   * @param isMatch tests a commit's key, term and position, on a worker
   * @param maxMatchCount the scan ends early once it has found that many commits
   * @param minRecoveryCount the scan continues until a batch of that history. A log that a forced
   *     recovery has discarded has none, although it can reach {@code endPosition}
   */
  CommitScanner(
      ChangeLog changeLog,
      EventLoop eventLoop,
      Executor workers,
      BiPredicate<LogKey, EntryId> isMatch,
      int maxMatchCount,
      Cursor start,
      long endPosition,
      long minRecoveryCount) {
    this.changeLog = changeLog;
    this.eventLoop = eventLoop;
    this.workers = workers;
    this.isMatch = isMatch;
    this.maxMatchCount = maxMatchCount;
    this.endPosition = endPosition;
    this.minRecoveryCount = minRecoveryCount;
    cursor = start;
    pin = changeLog.createPin(start.position());
  }

  /**
   * Returns the positions of the keys that committed, after a scan without a gap. Fails if the log
   * does not continue from the start. Canceling the future stops the scan.
   */
  CompletableFuture<Map<LogKey, Long>> scan() {
    var _ = result.whenComplete((_, _) -> pin.cancel());
    workers.execute(this::scanNextBatches);
    return result;
  }

  private void scanNextBatches() {
    if (result.isDone()) {
      return;
    }
    ChangeLog.ReadResult read = changeLog.read(cursor, READ_BYTES);
    switch (read) {
      case ChangeLog.ReadResult.Batches(List<Batch> batches) -> {
        batches.forEach(this::scanBatch);
        pin.moveTo(cursor.position());
        if ((cursor.position().value() >= endPosition && cursorRecoveryCount >= minRecoveryCount)
            || commitPositions.size() >= maxMatchCount) {
          result.complete(commitPositions);
        } else {
          continueAfter(batches.isEmpty() ? END_POLL_INTERVAL : Duration.ZERO);
        }
      }
      case ChangeLog.ReadResult.Damaged _ -> continueAfter(REPAIR_POLL_INTERVAL);
      case ChangeLog.ReadResult.Purged _, ChangeLog.ReadResult.Diverged _ ->
          result.completeExceptionally(
              new IllegalStateException(
                  "the change log does not continue from position=" + cursor.position()));
    }
  }

  private void scanBatch(Batch batch) {
    long position = batch.getPreviousCursor().position().value();
    for (LogRecord record : batch.decodeRecords()) {
      position++;
      if (record instanceof LogRecord.Commit commit
          && isMatch.test(
              commit.logKey(), new EntryId(batch.getTerm(), new LogPosition(position)))) {
        commitPositions.put(commit.logKey(), position);
      }
    }
    cursor = batch.getEndCursor();
    cursorRecoveryCount = Terms.getRecoveryCount(batch.getTerm());
  }

  private void continueAfter(Duration delay) {
    var _ = eventLoop.schedule(delay, () -> workers.execute(this::scanNextBatches));
  }
}
