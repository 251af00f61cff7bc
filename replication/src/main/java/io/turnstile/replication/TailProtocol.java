package io.turnstile.replication;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The messages of the tail. Declaration order is part of the wire format. */
final class TailProtocol {
  /** The polls that a subscriber keeps at its upstream node. Each receives one reply. */
  static final int WINDOW_POLL_COUNT = 16;

  /**
   * The batch bytes in one reply; a larger batch spans several, so that its progress is visible.
   */
  static final int MAX_REPLY_BYTES = 128 << 10;

  /** The reply size on the slowest links. */
  static final int MIN_REPLY_BYTES = 2 << 10;

  /** The period of heartbeats, and the unit of all timeouts of the tail. */
  static final Duration TICK = Duration.ofMillis(100);

  /**
   * Permits one reply. The poll with {@code sequence} 0 has a cursor and starts the subscription.
   *
   * @param receivedBytes how much of the batch after {@code cursor} the subscriber already has
   * @param maxReplyBytes the batch bytes in each reply from now on, up to {@link #MAX_REPLY_BYTES}
   * @param toleratesDelay whether the subscriber neither serves nor votes; 0.4.0 sends false
   */
  record Poll(
      long subscriptionId,
      long sequence,
      Optional<Cursor> cursor,
      int receivedBytes,
      int maxReplyBytes,
      boolean toleratesDelay) {}

  /** The next {@code bytes} of an encoded batch of {@code batchBytes} in all. */
  record Fragment(int batchBytes, byte[] bytes) {}

  /** The answer to a poll. */
  sealed interface Reply {
    /**
     * Without fragments, a heartbeat. {@code end} is the end of the sender's log, and {@code
     * recoveryCount} its history.
     */
    record Data(
        long sequence,
        Cursor end,
        LogPosition knownCommittedPosition,
        long recoveryCount,
        List<Fragment> fragments)
        implements Reply {}

    /** Ends the subscription. */
    record Refused(Refusal refusal) implements Reply {}
  }

  /** Why a node does not continue a subscription. */
  enum Refusal {
    PURGED,
    DIVERGED,
    DAMAGED,
    /** No log, too many subscribers, or an unknown subscription. */
    UNAVAILABLE
  }

  /** What a node could offer a new subscriber. */
  record Status(Optional<ChangeLog.Bounds> bounds, int subscriberCount, long recoveryCount) {}

  static final RpcMethod<Poll, Reply> POLL =
      RpcMethod.of("tail.poll", TrafficClass.LOG, Poll.class, Reply.class);

  /** The same for a backlog, which thereby stays off the thread and the connection of commits. */
  static final RpcMethod<Poll, Reply> POLL_BACKLOG =
      RpcMethod.of("tail.pollBacklog", TrafficClass.BULK, Poll.class, Reply.class);

  static final RpcMethod<Long, RpcMethod.Empty> CANCEL =
      RpcMethod.of("tail.cancel", TrafficClass.LOG, Long.class, RpcMethod.Empty.class);
  static final RpcMethod<RpcMethod.Empty, Status> PROBE =
      RpcMethod.of("tail.probe", TrafficClass.LOG, RpcMethod.Empty.class, Status.class);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  private TailProtocol() {}

  static CompletableFuture<Status> sendProbe(Network network, Member member) {
    return network.call(member.getPeerAddress(), PROBE, new RpcMethod.Empty(), PROBE_TIMEOUT);
  }
}
