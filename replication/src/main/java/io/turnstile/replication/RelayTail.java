package io.turnstile.replication;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.runtime.Environment;
import io.turnstile.transport.Network;
import io.turnstile.transport.TrafficClass;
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
    context =
        new TailContext(
            environment,
            network,
            changeLog,
            membershipView,
            network.createEventLoop(environment, "tail", TrafficClass.LOG),
            environment.createWorkerPool("tail-reader", DISK_READER_COUNT),
            new BatchAppender(changeLog));
    server = new TailServer(changeLog, context.diskReaders(), this::getKnownCommittedPosition);
    repairer = new LogRepairer(context);
    server.register(network);
    LogReader.register(network, changeLog, context.diskReaders());
    context.eventLoop().scheduleRepeatedly(TailProtocol.TICK, this::runTick);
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
  public CompletableFuture<Boolean> probeContinuation(int nodeId, Membership view, Loss loss) {
    return CompletableFuture.allOf()
        .thenComposeAsync(
            _ -> new ContinuationProbe(context, nodeId, view, loss).probeCandidates(),
            context.eventLoop());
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

  /** Returns a count that grows while a large batch arrives, unless the disk has refused it. */
  public long getFragmentCount() {
    return context.appender().getFragmentCount();
  }

  public TailStatistics getStatistics() {
    TailFollower current = follower;
    return new TailStatistics(
        context.appender().getAppendedBytes(),
        server.getSentBytes(),
        current == null ? OptionalInt.empty() : current.getUpstreamNodeId(),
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
