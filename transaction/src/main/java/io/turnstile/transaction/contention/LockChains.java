package io.turnstile.transaction.contention;

import io.turnstile.log.Mutation;
import io.turnstile.runtime.EventLoop;
import io.turnstile.sequencer.protocol.Outcome;
import io.turnstile.sequencer.protocol.Outcome.ForwardedValue;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Passes a hot row from one local transaction to the next without a round trip. When the sequencer
 * grants a lock with a value, it queues this node's other waiters directly behind the holder. Each
 * then retries with the value that its predecessor has just submitted, and the sequencer verifies
 * that value, so a broken chain costs only retries. Thread-safe.
 */
public final class LockChains {
  /** A chain that has not moved for this long is canceled, which also lets its waiters time out. */
  private static final Duration STALL_TIMEOUT = Duration.ofMillis(250);

  /** A refused commit that has not been told yet. */
  public record Successor(long transactionId, CompletableFuture<Outcome> outcome) {}

  private static final class Chain {
    private final long requiredPosition;
    private final Deque<Successor> successors;
    private ForwardedValue value;
    private long holderId;

    Chain(long holderId, Outcome.Stale grant, List<Successor> successors) {
      this.holderId = holderId;
      this.successors = new ArrayDeque<>(successors);
      requiredPosition = grant.position();
      value = grant.forwardedValues().getFirst();
    }

    Outcome.Stale createOutcome(List<ForwardedValue> values) {
      return new Outcome.Stale(requiredPosition, values, List.of());
    }
  }

  private final EventLoop eventLoop;

  /** Changed only under {@code this}, which also guards the chains. */
  private final Map<Long, Chain> chainsByHolder = new ConcurrentHashMap<>();

  public LockChains(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  public synchronized void startChain(
      long holderId, Outcome.Stale grant, List<Successor> successors) {
    var chain = new Chain(holderId, grant, successors);
    chainsByHolder.put(holderId, chain);
    scheduleStallCheck(chain);
  }

  /**
   * Starts the successor of a transaction that has just submitted {@code mutations} or ended.
   * Returns false if it has none.
   */
  public boolean passOn(long transactionId, List<Mutation> mutations) {
    if (chainsByHolder.isEmpty()) {
      return false;
    }
    Successor next;
    Outcome outcome;
    synchronized (this) {
      Chain chain = chainsByHolder.remove(transactionId);
      if (chain == null) {
        return false;
      }
      for (Mutation mutation : mutations) {
        if (mutation.kind() == Mutation.Kind.PUT
            && Arrays.equals(mutation.key(), chain.value.key())) {
          chain.value =
              new ForwardedValue(
                  chain.value.keyHash(), Long.MAX_VALUE, mutation.key(), mutation.value());
        }
      }
      next = chain.successors.removeFirst();
      outcome = chain.createOutcome(List.of(chain.value));
      if (!chain.successors.isEmpty()) {
        chain.holderId = next.transactionId();
        chainsByHolder.put(chain.holderId, chain);
      }
    }
    next.outcome().complete(outcome);
    return true;
  }

  private void scheduleStallCheck(Chain chain) {
    int successorCount = chain.successors.size();
    var _ = eventLoop.schedule(STALL_TIMEOUT, () -> cancelChainIfStalled(chain, successorCount));
  }

  private void cancelChainIfStalled(Chain chain, int earlierSuccessorCount) {
    List<Successor> successors;
    synchronized (this) {
      if (chain.successors.size() < earlierSuccessorCount) {
        if (!chain.successors.isEmpty()) {
          scheduleStallCheck(chain);
        }
        return;
      }
      chainsByHolder.remove(chain.holderId, chain);
      successors = List.copyOf(chain.successors);
    }
    successors.forEach(successor -> successor.outcome().complete(chain.createOutcome(List.of())));
  }
}
