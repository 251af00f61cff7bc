package io.turnstile.consensus.core;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogState;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Detects failed and hung disk operations of the core: syncs of the log, reads of the log, and
 * writes of the vote. An operation is hung if none of its kind has ended within {@link #TIMEOUT}.
 */
public final class DiskMonitor {
  /** Exceeds the time to write the largest batch to a slow disk. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final Duration VOTE_RETRY_INTERVAL = Duration.ofMillis(500);

  private final RaftNode node;
  private LogPosition syncedPosition = LogPosition.ZERO;
  private long lastSyncTick;
  private int pendingReadCount;

  /** The last tick at which no read was pending, or one ended. */
  private long lastReadIdleTick;

  private long voteWriteCount;

  /** The last tick at which no write of the vote was in progress, or another had begun. */
  private long lastVoteIdleTick;

  DiskMonitor(RaftNode node) {
    this.node = node;
  }

  /** Runs {@link RaftIo#readLog} under the timeout. */
  public void readLog(Cursor cursor, int maxBytes, Consumer<ChangeLog.ReadResult> onResult) {
    pendingReadCount++;
    node.getIo()
        .readLog(
            cursor,
            maxBytes,
            result -> {
              pendingReadCount--;
              lastReadIdleTick = node.getTick();
              onResult.accept(result);
            });
  }

  /**
   * Returns why this node cannot store its term, so that it answers nothing but polls and fetches.
   */
  public Optional<String> findVoteProblem() {
    return findTimeout(lastVoteIdleTick, "the term has not been stored")
        .or(
            () ->
                node.getIo()
                    .findVoteWriteFailure()
                    .map(failure -> "cannot store the term: " + failure));
  }

  Optional<String> findProblem() {
    return findTimeout(lastSyncTick, "the change log has not synced")
        .or(node.getLog()::findDiskProblem)
        .or(this::findVoteProblem)
        .or(this::findReadProblem);
  }

  void onTick(LogState state) {
    if (!state.syncedPosition().equals(syncedPosition)
        || state.syncedPosition().equals(state.last().position())) {
      syncedPosition = state.syncedPosition();
      lastSyncTick = node.getTick();
    }
    if (pendingReadCount == 0) {
      lastReadIdleTick = node.getTick();
    }
    superviseVoteWrites();
  }

  /**
   * A leader with a hung read cannot continue the log of a follower whose commit position is before
   * the cached batches. One or two voters have no majority without this node, so it continues.
   */
  private Optional<String> findReadProblem() {
    return findTimeout(lastReadIdleTick, "a read of the change log has not returned")
        .filter(_ -> node.getLog().getState().voters().size() > 2);
  }

  private Optional<String> findTimeout(long startTick, String description) {
    return node.hasElapsed(startTick, TIMEOUT)
        ? Optional.of(description + " for " + TIMEOUT.toSeconds() + " s")
        : Optional.empty();
  }

  private void superviseVoteWrites() {
    RaftIo io = node.getIo();
    if (!io.isSavingVote() || io.getVoteWriteCount() != voteWriteCount) {
      voteWriteCount = io.getVoteWriteCount();
      lastVoteIdleTick = node.getTick();
    }
    // Without a leader's requests, nothing else would repeat a failed write.
    if (io.findVoteWriteFailure().isPresent()
        && !io.isSavingVote()
        && node.getTick() % ConsensusTuning.toTicks(VOTE_RETRY_INTERVAL) == 0) {
      io.saveVote(node.getVote(), () -> {}, _ -> {});
    }
  }
}
