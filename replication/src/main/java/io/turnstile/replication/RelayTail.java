package io.turnstile.replication;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Environment;
import io.turnstile.transport.Network;
import io.turnstile.transport.TrafficClass;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's tail: it serves subscriptions and repairs its log from construction on, and follows once
 * started.
 */
public final class RelayTail implements Tail {
  private static final int DISK_READER_COUNT = 2;

  private final TailContext context;
  private final TailServer server;
  private final LogRepairer repairer;

  /** Replaced only on the event loop. */
  private volatile @Nullable TailFollower follower;

  public RelayTail(
      Environment environment,
      Network network,
      ChangeLog changeLog,
      MembershipView membershipView) {
    this(
        new TailContext(
            environment,
            network,
            changeLog,
            membershipView,
            network.createEventLoop(environment, "tail", TrafficClass.LOG),
            environment.createWorkerPool("tail-reader", DISK_READER_COUNT),
            new BatchAppender(changeLog)));
    server.register(network);
    LogReader.register(network, changeLog, context.diskReaders());
  }

  private RelayTail(TailContext context) {
    this.context = context;
    server =
        new TailServer(context.changeLog(), context.diskReaders(), this::getKnownCommittedPosition);
    repairer = new LogRepairer(context);
    context.eventLoop().scheduleRepeatedly(TailProtocol.TICK, this::runTick);
  }

  /**
   * Returns a tail on the same threads for another log of this node, which no peer can read. Damage
   * in that log that no peer repairs counts as the loss of its tail.
   */
  public Tail createTailFor(ChangeLog changeLog) {
    var tail =
        new RelayTail(
            new TailContext(
                context.environment(),
                context.network(),
                changeLog,
                context.membershipView(),
                context.eventLoop(),
                context.diskReaders(),
                new BatchAppender(changeLog)));
    tail.enableDamageDiscard(
        new ShardCopies() {
          @Override
          public void handleUnrepairableDamage(LogPosition damageEnd) {
            Optional.ofNullable(tail.follower)
                .ifPresent(
                    current ->
                        current.reportLoss(
                            "no node can repair the change log before position=" + damageEnd));
          }

          @Override
          public CompletableFuture<Optional<LogPosition>> findPeerPosition(Cursor cursor) {
            return CompletableFuture.completedFuture(Optional.empty());
          }
        });
    return tail;
  }

  /** Lets the log discard damage that no peer repairs, if a peer's shards can replace it. */
  public void enableDamageDiscard(ShardCopies copies) {
    repairer.enableDiscard(copies);
  }

  @Override
  public void start(int nodeId, Consumer<Loss> onTailLost) {
    context
        .eventLoop()
        .execute(
            () -> {
              closeFollower();
              context.appender().setEnabled(true);
              var started =
                  new TailFollower(
                      context,
                      nodeId,
                      loss -> {
                        closeFollower();
                        onTailLost.accept(loss);
                      });
              follower = started;
              started.runTick();
            });
  }

  @Override
  public CompletableFuture<Void> stop() {
    return CompletableFuture.runAsync(
        () -> {
          closeFollower();
          context.appender().setEnabled(false);
        },
        context.eventLoop());
  }

  @Override
  public LogPosition getKnownCommittedPosition() {
    LogPosition reported = context.appender().getKnownCommittedPosition();
    return context
        .changeLog()
        .getBounds()
        .map(bounds -> bounds.end().position())
        .filter(reported::isBefore)
        .orElse(reported);
  }

  @Override
  public Duration getOutpacedDuration() {
    TailFollower current = follower;
    return current == null ? Duration.ZERO : current.getOutpacedDuration();
  }

  /** Returns a count that grows while a large batch arrives, unless the disk has refused it. */
  public long getFragmentCount() {
    return context.appender().getFragmentCount();
  }

  /** Returns the node from which this one takes the tail. */
  public OptionalInt getUpstreamNodeId() {
    TailFollower current = follower;
    return current == null ? OptionalInt.empty() : current.getUpstreamNodeId();
  }

  /** Returns whether a node that serves or votes may be taking the tail from this one. */
  public boolean hasUrgentSubscriber() {
    return server.hasUrgentSubscriber();
  }

  public TailStatistics getStatistics() {
    TailFollower current = follower;
    return new TailStatistics(
        context.appender().getAppendedBytes(),
        server.getSentBytes(),
        getUpstreamNodeId(),
        server.getSubscriberCount(),
        current == null ? 0 : current.getSubscriptionCount());
  }

  private void runTick() {
    server.runTick();
    repairer.runTick();
    TailFollower current = follower;
    if (current != null) {
      current.runTick();
    }
  }

  private void closeFollower() {
    TailFollower current = follower;
    if (current != null) {
      current.close();
      follower = null;
    }
  }
}
