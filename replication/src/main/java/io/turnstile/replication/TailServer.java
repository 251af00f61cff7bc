package io.turnstile.replication;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLog.ReadResult;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.replication.TailProtocol.Fragment;
import io.turnstile.replication.TailProtocol.Poll;
import io.turnstile.replication.TailProtocol.Refusal;
import io.turnstile.replication.TailProtocol.Reply;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves subscriptions to the change log. One lock guards all state, so that the thread that
 * appends a batch also sends it, without a handoff. A subscriber behind the cache is served from a
 * worker pool and holds at most {@link #DISK_READ_BYTES}, whatever the size of a batch; it pins
 * nothing.
 */
final class TailServer {
  private static final int MAX_SUBSCRIBER_COUNT = 64;
  private static final int DISK_READ_BYTES = SendQueue.MAX_HELD_BYTES;

  /** A subscription that has had no poll to answer for this many ticks is dropped. */
  private static final int EXPIRY_TICK_COUNT = 100;

  /** After this many ticks without a finished read, the disk counts as hung. */
  private static final int HUNG_READ_TICK_COUNT = 100;

  private static final class Subscriber {
    final Deque<CompletableFuture<Reply>> polls = new ArrayDeque<>();
    final SendQueue queue;
    int maxReplyBytes;
    long replyCount;
    boolean isReadingDisk;
    boolean toleratesDelay;

    int idleTickCount;
    @Nullable Refusal refusal;

    Subscriber(Cursor cursor, int receivedBytes) {
      queue = new SendQueue(cursor, receivedBytes);
    }
  }

  private final ChangeLog changeLog;
  private final Executor diskReaders;
  private final Supplier<LogPosition> knownCommittedPosition;
  private final Map<Long, Subscriber> subscribers = new LinkedHashMap<>();
  private long sentBytes;
  private int pendingReadCount;
  private int readWaitTickCount;

  TailServer(
      ChangeLog changeLog, Executor diskReaders, Supplier<LogPosition> knownCommittedPosition) {
    this.changeLog = changeLog;
    this.diskReaders = diskReaders;
    this.knownCommittedPosition = knownCommittedPosition;
  }

  void register(Network network) {
    var _ = changeLog.addListener(_ -> sendToAll());
    network.register(TailProtocol.POLL, Runnable::run, this::handlePoll);
    network.register(TailProtocol.POLL_BACKLOG, Runnable::run, this::handlePoll);
    network.register(TailProtocol.CANCEL, Runnable::run, this::handleCancel);
    network.register(
        TailProtocol.PROBE, Runnable::run, _ -> CompletableFuture.completedFuture(getStatus()));
  }

  synchronized long getSentBytes() {
    return sentBytes;
  }

  synchronized int getSubscriberCount() {
    return subscribers.size();
  }

  synchronized boolean hasUrgentSubscriber() {
    return subscribers.values().stream().anyMatch(subscriber -> !subscriber.toleratesDelay);
  }

  /** Sends heartbeats and drops ended subscriptions. */
  synchronized void runTick() {
    readWaitTickCount += pendingReadCount > 0 ? 1 : 0;
    for (Subscriber subscriber : subscribers.values()) {
      sendBatches(subscriber);
      if (subscriber.polls.isEmpty()) {
        subscriber.idleTickCount++;
      } else if (!subscriber.isReadingDisk) {
        sendReply(subscriber, List.of());
      }
    }
    subscribers
        .values()
        .removeIf(
            subscriber ->
                subscriber.refusal != null || subscriber.idleTickCount > EXPIRY_TICK_COUNT);
  }

  /**
   * A log on a hung disk is not offered, or a node that needs its old batches would wait for it.
   */
  private synchronized TailProtocol.Status getStatus() {
    return new TailProtocol.Status(
        changeLog.getOfferedBounds().filter(_ -> readWaitTickCount < HUNG_READ_TICK_COUNT),
        subscribers.size(),
        changeLog.getRecoveryCount());
  }

  private synchronized CompletableFuture<Reply> handlePoll(Poll poll) {
    if (poll.cursor().isPresent() && subscribers.size() < MAX_SUBSCRIBER_COUNT) {
      subscribers.putIfAbsent(
          poll.subscriptionId(), new Subscriber(poll.cursor().get(), poll.receivedBytes()));
    }
    Subscriber subscriber = subscribers.get(poll.subscriptionId());
    if (subscriber == null) {
      return CompletableFuture.completedFuture(new Reply.Refused(Refusal.UNAVAILABLE));
    }
    if (subscriber.refusal == null
        && (poll.sequence() != subscriber.replyCount + subscriber.polls.size()
            || subscriber.polls.size() >= TailProtocol.WINDOW_POLL_COUNT)) {
      subscriber.refusal = Refusal.UNAVAILABLE;
    }
    var reply = new CompletableFuture<Reply>();
    subscriber.polls.add(reply);
    subscriber.idleTickCount = 0;
    subscriber.toleratesDelay = poll.toleratesDelay();
    subscriber.maxReplyBytes =
        Math.clamp(
            poll.maxReplyBytes(), TailProtocol.MIN_REPLY_BYTES, TailProtocol.MAX_REPLY_BYTES);
    sendBatches(subscriber);
    return reply;
  }

  private synchronized CompletableFuture<RpcMethod.Empty> handleCancel(long subscriptionId) {
    Subscriber subscriber = subscribers.remove(subscriptionId);
    if (subscriber != null) {
      subscriber.refusal = Refusal.UNAVAILABLE;
      sendBatches(subscriber);
    }
    return CompletableFuture.completedFuture(new RpcMethod.Empty());
  }

  private synchronized void sendToAll() {
    subscribers.values().forEach(this::sendBatches);
  }

  private void sendBatches(Subscriber subscriber) {
    while (!subscriber.polls.isEmpty()) {
      SendQueue queue = subscriber.queue;
      if (subscriber.refusal == null && queue.isEmpty() && !subscriber.isReadingDisk) {
        changeLog
            .readCached(queue.getCursor(), TailProtocol.MAX_REPLY_BYTES)
            .ifPresentOrElse(
                result -> acceptRead(subscriber, result), () -> startDiskRead(subscriber));
      }
      if (subscriber.refusal != null) {
        subscriber.polls.remove().complete(new Reply.Refused(subscriber.refusal));
      } else if (queue.isEmpty()) {
        return;
      } else {
        List<Fragment> fragments = queue.takeFragments(subscriber.maxReplyBytes);
        for (Fragment fragment : fragments) {
          sentBytes += fragment.bytes().length;
        }
        sendReply(subscriber, fragments);
      }
    }
  }

  private void startDiskRead(Subscriber subscriber) {
    subscriber.isReadingDisk = true;
    pendingReadCount++;
    Cursor cursor = subscriber.queue.getCursor();
    Optional<SendQueue.Part> nextPart = subscriber.queue.findNextPart();
    diskReaders.execute(
        () ->
            nextPart
                .flatMap(
                    part ->
                        changeLog.readBatchPart(
                            cursor, part.batchBytes(), part.offset(), part.length()))
                .ifPresentOrElse(
                    bytes -> finishDiskRead(subscriber, () -> subscriber.queue.addNextPart(bytes)),
                    () -> {
                      ReadResult result = changeLog.read(cursor, DISK_READ_BYTES);
                      finishDiskRead(subscriber, () -> acceptRead(subscriber, result));
                    }));
  }

  private synchronized void finishDiskRead(Subscriber subscriber, Runnable acceptResult) {
    subscriber.isReadingDisk = false;
    pendingReadCount--;
    readWaitTickCount = 0;
    acceptResult.run();
    sendBatches(subscriber);
  }

  private static void acceptRead(Subscriber subscriber, ReadResult result) {
    switch (result) {
      case ReadResult.Batches(List<Batch> batches) -> subscriber.queue.addBatches(batches);
      case ReadResult.Purged _ -> subscriber.refusal = Refusal.PURGED;
      case ReadResult.Diverged _ -> subscriber.refusal = Refusal.DIVERGED;
      case ReadResult.Damaged _ -> subscriber.refusal = Refusal.DAMAGED;
    }
  }

  private void sendReply(Subscriber subscriber, List<Fragment> fragments) {
    Optional<ChangeLog.Bounds> bounds = changeLog.getBounds();
    if (bounds.isEmpty()) {
      subscriber.refusal = Refusal.UNAVAILABLE;
      sendBatches(subscriber);
      return;
    }
    var reply =
        new Reply.Data(
            subscriber.replyCount++,
            bounds.get().end(),
            knownCommittedPosition.get(),
            changeLog.getRecoveryCount(),
            fragments);
    subscriber.polls.remove().complete(reply);
  }
}
