package io.turnstile.consensus.driver;

import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.AppendRequest;
import io.turnstile.consensus.core.ConsensusProtocol.AppendResponse;
import io.turnstile.consensus.core.EntryId;
import io.turnstile.log.Batch;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Mutation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Copies a follower's acknowledgments to the origins whose commits they cover. It publishes only
 * what the leader also receives, so an origin can apply the leader's commit rule one network hop
 * earlier. Owned by the event loop.
 */
final class AcknowledgmentPublisher {
  /**
   * All subscribers get the acknowledgment of a larger batch, which is cheaper than decoding it.
   */
  private static final int MAX_DECODED_BYTES = 64 << 10;

  /**
   * The held polls by origin node ID. An origin without an entry may have missed the last entry.
   */
  private final Map<Integer, Deque<CompletableFuture<EntryId>>> polls = new TreeMap<>();

  private EntryId lastEntry = new EntryId(0, LogPosition.ZERO);

  CompletableFuture<EntryId> handlePoll(int originNodeId) {
    Deque<CompletableFuture<EntryId>> heldPolls = polls.get(originNodeId);
    if (heldPolls == null) {
      polls.put(originNodeId, new ArrayDeque<>());
      return CompletableFuture.completedFuture(lastEntry);
    }
    if (heldPolls.size() == ConsensusProtocol.ACKNOWLEDGMENT_POLL_COUNT) {
      // The origin no longer waits for the oldest poll.
      heldPolls.removeFirst().complete(lastEntry);
    }
    var poll = new CompletableFuture<EntryId>();
    heldPolls.addLast(poll);
    return poll;
  }

  /** {@code response} is the one for the leader. It completes on the event loop. */
  void publishWhenAcknowledged(AppendRequest request, CompletableFuture<AppendResponse> response) {
    // This runs during the fsync.
    Optional<Set<Integer>> originNodeIds = findOrigins(request);
    var _ =
        response.thenAccept(
            result -> {
              if (result instanceof AppendResponse.Appended(LogPosition position)) {
                var entry = new EntryId(request.term(), position);
                lastEntry = lastEntry.isBefore(entry) ? entry : lastEntry;
                originNodeIds
                    .orElseGet(() -> new TreeSet<>(polls.keySet()))
                    .forEach(this::notifyOrigin);
              }
            });
  }

  private void notifyOrigin(int originNodeId) {
    Deque<CompletableFuture<EntryId>> heldPolls = polls.get(originNodeId);
    if (heldPolls == null || heldPolls.isEmpty()) {
      polls.remove(originNodeId);
    } else {
      heldPolls.removeFirst().complete(lastEntry);
    }
  }

  /**
   * Returns empty for all origins, which includes those whose first poll comes during the fsync.
   */
  private Optional<Set<Integer>> findOrigins(AppendRequest request) {
    if (polls.isEmpty()
        || request.fragment().isPresent()
        || request.batches().stream().mapToLong(Batch::getUncompressedBytes).sum()
            > MAX_DECODED_BYTES) {
      return Optional.empty();
    }
    Set<Integer> originNodeIds = new TreeSet<>();
    var visitor =
        new Batch.Visitor() {
          @Override
          public void visitCommit(LogKey logKey) {
            originNodeIds.add(logKey.nodeId());
          }

          @Override
          public void visitMutation(
              Mutation.Kind kind,
              byte[] bytes,
              int keyStart,
              int keyLength,
              int valueStart,
              int valueLength) {}

          @Override
          public void visitControlRecord(LogRecord record) {}
        };
    request.batches().forEach(batch -> batch.visitRecords(visitor));
    return Optional.of(originNodeIds);
  }
}
