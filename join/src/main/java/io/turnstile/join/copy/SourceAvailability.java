package io.turnstile.join.copy;

import io.turnstile.runtime.Futures;
import io.turnstile.snapshot.CopyLimit;
import io.turnstile.snapshot.TransferContext;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Whether the copy of one shard finds sources that deliver. Confined to the event loop. */
final class SourceAvailability {
  /** A copy is preferred to the old files, so one failed call to a source does not revive them. */
  static final Duration MIN_SEARCH_DURATION = Duration.ofSeconds(5);

  /** A shorter wait for a source is not reported in the node's status. */
  private static final Duration REPORT_DELAY = Duration.ofSeconds(5);

  /** After this many snapshots that their sources did not deliver, the old shard is tried. */
  private static final int MAX_FAILED_SNAPSHOT_COUNT = 3;

  private final TransferContext transfer;
  private final SourceSelector sources;
  private final int shardIndex;
  private int failedSnapshotCount;

  /** Since when no search has found a source; empty until one fails, and after one succeeds. */
  private OptionalLong noSourceSinceNanos = OptionalLong.empty();

  SourceAvailability(TransferContext transfer, SourceSelector sources, int shardIndex) {
    this.transfer = transfer;
    this.sources = sources;
    this.shardIndex = shardIndex;
  }

  /** Returns whether no node has offered the shard for a while, or several have not delivered. */
  boolean lacksSource() {
    return failedSnapshotCount >= MAX_FAILED_SNAPSHOT_COUNT
        || (noSourceSinceNanos.isPresent()
            && transfer.hasElapsed(MIN_SEARCH_DURATION, noSourceSinceNanos.getAsLong()));
  }

  void recordFailedSnapshot() {
    failedSnapshotCount++;
  }

  void recordSource() {
    noSourceSinceNanos = OptionalLong.empty();
  }

  /** Records one attempt of a search whose first attempt began at {@code startNanos}. */
  void recordSearch(long startNanos, @Nullable Throwable failure) {
    if (failure == null) {
      recordSource();
    } else if (noSourceSinceNanos.isEmpty()
        && Futures.unwrapFailure(failure) instanceof SourceSelector.NoSourceException) {
      noSourceSinceNanos = OptionalLong.of(startNanos);
    }
  }

  /** Like {@link #recordSearch}, for the opening of a snapshot. Also updates the node's status. */
  void recordOpening(long startNanos, @Nullable Throwable failure) {
    recordSearch(startNanos, failure);
    if (failure == null) {
      transfer.progress().clearWaitReason(CopyLimit.SOURCE_UNAVAILABLE);
    } else if (transfer.hasElapsed(REPORT_DELAY, startNanos)) {
      String lastFailure = sources.getLastFailure();
      transfer
          .progress()
          .setWaitReason(
              CopyLimit.SOURCE_UNAVAILABLE,
              "no node offers a snapshot of shardIndex="
                  + shardIndex
                  + ": "
                  + (lastFailure.isEmpty()
                      ? Futures.unwrapFailure(failure).getMessage()
                      : lastFailure));
    }
  }
}
