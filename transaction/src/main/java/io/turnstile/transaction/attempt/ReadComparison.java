package io.turnstile.transaction.attempt;

import io.turnstile.transaction.attempt.ReadSet.Comparison.Result;
import io.turnstile.transaction.snapshot.Snapshot;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Repeats reads on another snapshot. Each slice is a task of its own, so a long comparison shares
 * the workers with other transactions, and can be canceled.
 */
final class ReadComparison {
  private static final int MAX_STEPS_PER_SLICE = 16;
  private static final int MAX_BYTES_PER_STEP = 256 << 10;

  private final List<ReadSet.Read> reads;
  private final Snapshot snapshot;
  private final Executor workers;
  private final Runnable checkCancellation;
  private final CompletableFuture<Optional<byte[]>> changedKey = new CompletableFuture<>();
  private int readIndex;

  /** The unfinished repetition of the read at {@code readIndex}. */
  private ReadSet.@Nullable Comparison repetition;

  /** {@code checkCancellation} runs between slices, and throws to end the comparison. */
  ReadComparison(
      List<ReadSet.Read> reads, Snapshot snapshot, Executor workers, Runnable checkCancellation) {
    this.reads = reads;
    this.snapshot = snapshot;
    this.workers = workers;
    this.checkCancellation = checkCancellation;
  }

  /** Returns a key of the first read whose result differs. Completes on a worker. */
  CompletableFuture<Optional<byte[]>> findChangedRead() {
    workers.execute(this::runSlice);
    return changedKey;
  }

  private void runSlice() {
    try {
      for (int stepCount = 0; readIndex < reads.size(); stepCount++) {
        if (stepCount == MAX_STEPS_PER_SLICE || (stepCount > 0 && repetition != null)) {
          checkCancellation.run();
          workers.execute(this::runSlice);
          return;
        }
        if (!compareNextPart()) {
          changedKey.complete(Optional.of(reads.get(readIndex).getChangedKey()));
          return;
        }
        readIndex += repetition == null ? 1 : 0;
      }
      changedKey.complete(Optional.empty());
    } catch (RuntimeException e) {
      changedKey.completeExceptionally(e);
    }
  }

  /** Returns false if the result is now known to differ. */
  private boolean compareNextPart() {
    ReadSet.Comparison current =
        repetition != null ? repetition : reads.get(readIndex).startComparison(snapshot);
    Result result = current.compareMore(MAX_BYTES_PER_STEP);
    repetition = result == Result.UNFINISHED ? current : null;
    return result != Result.CHANGED;
  }
}
