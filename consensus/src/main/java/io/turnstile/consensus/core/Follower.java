package io.turnstile.consensus.core;

import io.turnstile.consensus.core.ConsensusProtocol.AppendRequest;
import io.turnstile.consensus.core.ConsensusProtocol.AppendResponse;
import io.turnstile.consensus.core.ConsensusProtocol.Fragment;
import io.turnstile.log.Batch;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.MalformedDataException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Appends the current leader's batches, and acknowledges them once they are on disk. */
final class Follower {
  private record PendingAppend(LogPosition end, Consumer<AppendResponse> respond) {}

  private final RaftNode node;

  /** The appends of the current term that wait for the disk. The leader's window bounds them. */
  private final Deque<PendingAppend> pendingAppends = new ArrayDeque<>();

  /** The fragments so far of the batch after the previous cursor of the current term's appends. */
  private byte @Nullable [] partialBatch;

  private int partialBatchBytes;

  /**
   * The end of the last batch that a leader has sent in that batch's own term, or of the first
   * batches of this node's own terms that directly follow it.
   */
  private @Nullable Cursor lastProposal;

  private int lastProposerNodeId;

  Follower(RaftNode node) {
    this.node = node;
  }

  /** Handles a request of the node's current term. */
  void handleAppend(AppendRequest request, Consumer<AppendResponse> respond) {
    if (!isAvailable()) {
      respond.accept(new AppendResponse.Unavailable());
      return;
    }
    ConsensusLog log = node.getLog();
    if (log.findAppendPause().isPresent()
        && (!request.batches().isEmpty() || request.fragment().isPresent())) {
      respond.accept(new AppendResponse.Unavailable());
      return;
    }
    Optional<List<Batch>> batches =
        log.contains(request.previous())
            ? request.fragment().map(this::addFragment).orElse(Optional.of(request.batches()))
            : Optional.empty();
    if (batches.isEmpty() || !batches.get().stream().allMatch(log::appendUncommitted)) {
      respond.accept(new AppendResponse.Mismatch(log.getState().committed()));
      return;
    }
    if (!batches.get().isEmpty() && batches.get().getLast().getTerm() == request.term()) {
      recordProposal(batches.get().getLast().getEndCursor(), request.leaderNodeId());
    }
    // The log can continue beyond this with batches that the leader does not have.
    LogPosition end =
        (batches.get().isEmpty() ? request.previous() : batches.get().getLast().getEndCursor())
            .position();
    boolean isSynced = isSynced(end);
    if (!isSynced && (!batches.get().isEmpty() || pendingAppends.isEmpty())) {
      node.getIo().flushLog();
    }
    if (isSynced) {
      respond.accept(new AppendResponse.Appended(end));
    } else if (batches.get().isEmpty()) {
      LogPosition synced = node.markSyncedPosition();
      respond.accept(new AppendResponse.Appended(LogPosition.min(synced, end)));
    } else {
      pendingAppends.add(new PendingAppend(end, respond));
    }
    // A majority has these batches on disk, so readers need not wait for this node's fsync.
    log.commit(LogPosition.min(request.commitPosition(), end));
  }

  void recordProposal(Cursor end, int proposerNodeId) {
    lastProposal = end;
    lastProposerNodeId = proposerNodeId;
  }

  /** Returns the leader that sent {@link #lastProposal} if that equals {@code end}, or 0. */
  int findProposerOf(Cursor end) {
    return end.equals(lastProposal) ? lastProposerNodeId : 0;
  }

  void sendAcknowledgments() {
    if (!isAvailable()) {
      refusePendingAppends(new AppendResponse.Unavailable());
    }
    while (!pendingAppends.isEmpty() && isSynced(pendingAppends.getFirst().end())) {
      PendingAppend append = pendingAppends.removeFirst();
      append.respond().accept(new AppendResponse.Appended(append.end()));
    }
  }

  /** Answers all waiting appends, because the log may no longer match their leader's. */
  void refusePendingAppends(AppendResponse response) {
    partialBatch = null;
    while (!pendingAppends.isEmpty()) {
      pendingAppends.removeFirst().respond().accept(response);
    }
  }

  private boolean isSynced(LogPosition position) {
    return !node.markSyncedPosition().isBefore(position);
  }

  private boolean isAvailable() {
    return !node.getGate().isClosed() && node.findDiskProblem().isEmpty();
  }

  /** Returns the batch that {@code fragment} completes, if any, or empty if it is out of order. */
  private Optional<List<Batch>> addFragment(Fragment fragment) {
    if (fragment.offset() == 0
        && fragment.totalBytes() > 0
        && fragment.totalBytes() <= Batch.MAX_ENCODED_BYTES) {
      partialBatch = new byte[fragment.totalBytes()];
      partialBatchBytes = 0;
    }
    byte[] buffer = partialBatch;
    int length = fragment.bytes().length;
    partialBatch = null;
    if (buffer == null
        || fragment.offset() != partialBatchBytes
        || length > buffer.length - partialBatchBytes) {
      return Optional.empty();
    }
    System.arraycopy(fragment.bytes(), 0, buffer, partialBatchBytes, length);
    partialBatchBytes += length;
    if (partialBatchBytes < buffer.length) {
      partialBatch = buffer;
      return Optional.of(List.of());
    }
    try {
      return Optional.of(List.of(Batch.parse(buffer)));
    } catch (MalformedDataException _) {
      return Optional.empty();
    }
  }
}
