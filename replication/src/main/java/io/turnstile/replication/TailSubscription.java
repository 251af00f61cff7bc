package io.turnstile.replication;

import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.replication.TailProtocol.Fragment;
import io.turnstile.replication.TailProtocol.Refusal;
import io.turnstile.replication.TailProtocol.Reply;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.transport.Network;
import java.time.Duration;
import java.util.Optional;

/**
 * The subscriber's end of one subscription, confined to the tail's event loop. It keeps a window of
 * polls at the upstream node, so that a new batch is sent at once, and renews half of the window at
 * a time, so that polls share packets. While it is coalescing, it sends one poll at a time after a
 * delay, so that many batches share a reply; see journal/joiner-cpu.md.
 */
final class TailSubscription {
  /** Receives the events of a subscription that is still open. */
  interface Listener {
    /** Called before the batches of each reply. */
    void onReply(Cursor upstreamEnd, LogPosition knownCommittedPosition, long recoveryCount);

    /** {@code batch} has passed its hash and follows the previous one. */
    void onBatch(Batch batch);

    /** A fragment has arrived that does not complete its batch. */
    void onPartialBatch();

    void onFailure(Refusal refusal, String description);
  }

  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(60);

  /** After a reply of this size, throughput matters more than packet count. */
  private static final int LARGE_REPLY_BYTES = TailProtocol.MAX_REPLY_BYTES / 2;

  /** Each level of the joiners' tree adds this to the lag, far below the 200 ms of a move. */
  private static final Duration COALESCING_DELAY = Duration.ofMillis(20);

  private final Network network;
  private final EventLoop eventLoop;
  private final Member upstream;
  private final boolean isForBacklog;
  private final long subscriptionId;
  private final PartialBatch partialBatch;
  private final ReplySizeLimit replySizeLimit;
  private final Listener listener;
  private Cursor cursor;

  /** Whether the next batch began in an earlier subscription, possibly in another history. */
  private boolean isResuming;

  private long pollCount;
  private long replyCount;
  private boolean isCoalescing;
  private boolean isClosed;

  TailSubscription(
      Network network,
      EventLoop eventLoop,
      Member upstream,
      boolean isForBacklog,
      long subscriptionId,
      Cursor cursor,
      PartialBatch partialBatch,
      ReplySizeLimit replySizeLimit,
      Listener listener) {
    this.network = network;
    this.eventLoop = eventLoop;
    this.upstream = upstream;
    this.isForBacklog = isForBacklog;
    this.subscriptionId = subscriptionId;
    this.cursor = cursor;
    this.partialBatch = partialBatch;
    this.replySizeLimit = replySizeLimit;
    this.listener = listener;
    partialBatch.discardUnlessAfter(cursor);
    isResuming = partialBatch.getReceivedBytes() > 0;
  }

  Member getUpstream() {
    return upstream;
  }

  boolean isForBacklog() {
    return isForBacklog;
  }

  /** Trades latency for fewer packets and wake-ups, for a node that no client waits for. */
  void setCoalescing(boolean shouldCoalesce) {
    isCoalescing = shouldCoalesce;
  }

  /** Fills the window; the first call starts the subscription. */
  void sendPolls() {
    sendPollsUpTo(TailProtocol.WINDOW_POLL_COUNT);
  }

  private void sendPollsUpTo(long outstandingCount) {
    for (; !isClosed && pollCount - replyCount < outstandingCount; pollCount++) {
      var poll =
          new TailProtocol.Poll(
              subscriptionId,
              pollCount,
              pollCount == 0 ? Optional.of(cursor) : Optional.empty(),
              pollCount == 0 ? partialBatch.getReceivedBytes() : 0,
              replySizeLimit.getBytes(),
              /* toleratesDelay= */ isCoalescing);
      eventLoop.onCompletion(
          network.call(
              upstream.getPeerAddress(),
              isForBacklog ? TailProtocol.POLL_BACKLOG : TailProtocol.POLL,
              poll,
              POLL_TIMEOUT),
          this::handleReply,
          failure -> fail(Refusal.UNAVAILABLE, String.valueOf(failure.getMessage())));
    }
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      var _ =
          network.call(
              upstream.getPeerAddress(), TailProtocol.CANCEL, subscriptionId, POLL_TIMEOUT);
    }
  }

  void fail(Refusal refusal, String description) {
    if (!isClosed) {
      close();
      listener.onFailure(refusal, description);
    }
  }

  private void handleReply(Reply reply) {
    if (isClosed) {
      return;
    }
    switch (reply) {
      case Reply.Refused(Refusal refusal) ->
          fail(refusal, "it answered refusal=" + refusal + " for position=" + cursor.position());
      case Reply.Data data when data.sequence() != replyCount ->
          fail(
              Refusal.UNAVAILABLE,
              "its reply has sequence=" + data.sequence() + "; expected " + replyCount);
      case Reply.Data data -> handleData(data);
    }
  }

  private void handleData(Reply.Data data) {
    replyCount++;
    int replyBytes = 0;
    for (Fragment fragment : data.fragments()) {
      replyBytes += fragment.bytes().length;
    }
    replySizeLimit.recordReply(replyBytes);
    if (!isCoalescing
        && (replyBytes >= LARGE_REPLY_BYTES
            || pollCount - replyCount <= TailProtocol.WINDOW_POLL_COUNT / 2)) {
      sendPolls();
    }
    listener.onReply(data.end(), data.knownCommittedPosition(), data.recoveryCount());
    try {
      for (int i = 0; i < data.fragments().size() && !isClosed; i++) {
        addFragment(data.fragments().get(i));
      }
    } catch (MalformedDataException e) {
      partialBatch.discard();
      fail(isResuming ? Refusal.UNAVAILABLE : Refusal.DAMAGED, String.valueOf(e.getMessage()));
    }
    if (isCoalescing) {
      renewCoalescedPolls(data.end());
    }
  }

  private void renewCoalescedPolls(Cursor upstreamEnd) {
    long outstandingCount = pollCount - replyCount;
    if (upstreamEnd.position().isAfter(cursor.position())) {
      // The upstream node has more, so the window doubles in each round trip.
      sendPollsUpTo(Math.min(outstandingCount + 2, TailProtocol.WINDOW_POLL_COUNT));
    } else if (outstandingCount == 0) {
      var _ = eventLoop.schedule(COALESCING_DELAY, () -> sendPollsUpTo(1));
    }
  }

  private void addFragment(Fragment fragment) {
    partialBatch
        .addFragment(cursor, fragment)
        .ifPresentOrElse(this::deliverBatch, listener::onPartialBatch);
  }

  private void deliverBatch(byte[] bytes) {
    Batch batch = Batch.parse(bytes);
    if (!batch.getPreviousCursor().equals(cursor)) {
      throw new MalformedDataException(
          "a batch follows cursor=" + batch.getPreviousCursor() + "; expected " + cursor);
    }
    cursor = batch.getEndCursor();
    isResuming = false;
    listener.onBatch(batch);
  }
}
