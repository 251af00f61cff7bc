package io.turnstile.sequencer.protocol;

import io.turnstile.runtime.Codec;
import io.turnstile.runtime.message.MessageCodec;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.time.Duration;
import java.util.List;

/**
 * The session between an origin and the sequencer, valid for one term and one epoch.
 *
 * <p>The origin keeps at least {@link #HELD_CALL_COUNT} exchanges outstanding. The sequencer holds
 * them, and answers the oldest with all outcomes that are ready, whichever call carried their
 * operations. A lock wait thus delays no other outcome, and no packet is spent on acknowledgments.
 */
public final class CommitProtocol {
  public static final int HELD_CALL_COUNT = 3;

  /** The sequencer answers a held call at least this often. */
  public static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);

  /** Either side ends the session after this long without a message from the other. */
  public static final Duration SESSION_TIMEOUT = Duration.ofSeconds(5);

  /**
   * The credit of a new session. It is also the most that an origin may have in transit or queued
   * at the sequencer, apart from the one commit that crosses the limit.
   */
  public static final CommitBytes INITIAL_CREDIT = new CommitBytes(4 << 20, 4 << 20);

  /**
   * Identifies a session. {@code epoch} increases with each session that an origin tries to open.
   */
  public record SessionId(int nodeId, long incarnation, long term, long epoch) {}

  /** The number of calls in the session of {@code epoch}, an incarnation's last one with any. */
  public record CallCount(long epoch, long count) {
    public static final CallCount ZERO = new CallCount(0, 0);

    public boolean isBefore(CallCount other) {
      return epoch < other.epoch || (epoch == other.epoch && count < other.count);
    }
  }

  /**
   * The request of {@link #OPEN_SESSION}. A repetition gets the same response.
   *
   * @param sentCalls if the sequencer has received later calls, the sender is a copy of a process
   */
  public record OpenRequest(SessionId sessionId, CallCount sentCalls) {}

  /** The response to {@link #OPEN_SESSION}. */
  public sealed interface OpenResponse {
    /** No commit of an earlier session of this origin is after {@code epochStartPosition}. */
    record Opened(long epochStartPosition) implements OpenResponse {}

    /** The receiver does not lead that term, or has opened a later epoch. */
    record Unavailable() implements OpenResponse {}

    /** The node was removed, has a later incarnation, or is a copy of a process. */
    record Fenced(String reason) implements OpenResponse {}
  }

  /** An operation, with an ID that is unique within the origin's incarnation. */
  public record Request(long requestId, Operation operation) {
    /** Encodes a request that travels as {@link Operation.Fragment}s. */
    public static final Codec<Request> CODEC = MessageCodec.derive(Request.class);
  }

  /** The outcome of the request with this ID. */
  public record Reply(long requestId, Outcome outcome) {}

  /**
   * The request of {@link #EXCHANGE}.
   *
   * @param sequenceNumber counts the session's calls from 0; a gap ends the session
   * @param appliedPosition the applied watermark of a serving origin, or 0
   * @param sentBytes the session's total, this call included
   * @param isAcknowledgmentDue whether the origin needs {@link Replies#receivedCallCount} at once
   * @param thinkTimeMicros the recent mean time between two waits of a client, or 0 if it is
   *     unknown
   */
  public record Requests(
      SessionId sessionId,
      long sequenceNumber,
      long appliedPosition,
      CommitBytes sentBytes,
      boolean isAcknowledgmentDue,
      List<Request> requests,
      long thinkTimeMicros) {}

  /**
   * The state of consensus when a response was sent.
   *
   * @param earlyPosition the end of the last batch with an {@link Outcome.Synced}, which the read
   *     index covers
   * @param followerNodeIds the voters other than the sequencer, for every {@link Outcome.Synced} so
   *     far whose position is after {@code committedPosition}
   */
  public record Progress(
      long committedPosition, long earlyPosition, List<Integer> followerNodeIds) {}

  /**
   * The response to {@link #EXCHANGE}.
   *
   * @param callIntervalMicros how far apart the origin should send calls while it awaits replies
   * @param credit the origin sends a commit only while its {@link Requests#sentBytes} is below this
   */
  public record Replies(
      boolean isSessionOpen,
      long receivedCallCount,
      int callIntervalMicros,
      CommitBytes credit,
      Progress progress,
      List<Reply> replies) {
    public static final Replies SESSION_CLOSED =
        new Replies(false, 0, 0, CommitBytes.ZERO, new Progress(0, 0, List.of()), List.of());
  }

  public static final RpcMethod<OpenRequest, OpenResponse> OPEN_SESSION =
      RpcMethod.of(
          "sequencer.openSession.v1", TrafficClass.COMMIT, OpenRequest.class, OpenResponse.class);

  public static final RpcMethod<Requests, Replies> EXCHANGE =
      RpcMethod.of("sequencer.exchange.v1", TrafficClass.COMMIT, Requests.class, Replies.class);

  private CommitProtocol() {}
}
