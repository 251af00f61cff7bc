package io.turnstile.storage;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the change log to the attached shards, and publishes views and barriers.
 *
 * <p>Shards at the end of the log are in the head group. A newly installed shard is in the catch-up
 * group until it gets there, so it never delays them. The event loop owns all state; the methods
 * that other threads may call say so.
 */
final class Applier {
  private static final Logger logger = LoggerFactory.getLogger(Applier.class);

  /** A shorter backlog fits in the write buffers. */
  private static final int MIN_REPLAY_PASS_COUNT = 32;

  private record Attachment(Shard shard, PositionWaiters waiters) {}

  private final EventLoop eventLoop;
  private final ShardEngine.Factory engineFactory;
  private final BiConsumer<Shard, ShardException> onShardFailed;
  private final BiConsumer<Shard, ShardException> onReadDamaged;
  private final ApplyGroup headGroup;
  private final ApplyGroup catchUpGroup;
  private final BarrierTable barriers;
  private final PositionWaiters viewWaiters = new PositionWaiters();
  private final AtomicBoolean isPassScheduled = new AtomicBoolean();
  private final TreeMap<Integer, Attachment> attachments = new TreeMap<>();
  private boolean isStalled;

  /** The consecutive passes of all shards that have not reached the end of the log. */
  private int backlogPassCount;

  /**
   * Of the last view. A reopened shard starts at its durable cursor, and views must not go back.
   */
  private LogPosition publishedPosition = LogPosition.ZERO;

  private volatile List<Shard> shards = List.of();
  private volatile @Nullable StoreSnapshot newestSnapshot;
  private volatile LogPosition appliedPosition = LogPosition.ZERO;

  /**
   * Both callbacks run on the event loop: {@code onShardFailed} after the shard has been detached,
   * and {@code onReadDamaged} while it stays attached.
   */
  Applier(
      Environment environment,
      EventLoop eventLoop,
      ChangeLog changeLog,
      ShardEngine.Factory engineFactory,
      StoreTuning tuning,
      BiConsumer<Shard, ShardException> onShardFailed,
      BiConsumer<Shard, ShardException> onReadDamaged) {
    this.eventLoop = eventLoop;
    this.engineFactory = engineFactory;
    this.onShardFailed = onShardFailed;
    this.onReadDamaged = onReadDamaged;
    headGroup =
        new ApplyGroup(
            changeLog,
            tuning,
            eventLoop,
            environment.createWorkerPool("store-apply", tuning.applyThreadCount()),
            true,
            this::finishHeadPass);
    catchUpGroup =
        new ApplyGroup(
            changeLog,
            tuning,
            eventLoop,
            environment.createWorkerPool("store-catch-up", tuning.applyThreadCount()),
            false,
            this::finishCatchUpPass);
    barriers = new BarrierTable(environment.getClock(), this::reportReadFailure);
  }

  void attachShard(Shard shard) {
    attachments.put(shard.getIndex(), new Attachment(shard, new PositionWaiters()));
    catchUpGroup.addShard(shard);
    updateShards();
    eventLoop.execute(catchUpGroup::requestPass);
  }

  /** Stops applying to a shard, which the caller then closes. A running pass may still use it. */
  Optional<Shard> detachShard(int shardIndex) {
    Attachment attachment = attachments.remove(shardIndex);
    if (attachment == null) {
      return Optional.empty();
    }
    headGroup.removeShard(attachment.shard());
    catchUpGroup.removeShard(attachment.shard());
    barriers.removeShard(shardIndex);
    viewWaiters.reset();
    replaceSnapshot(null);
    updateShards();
    attachment.waiters().failAll(createAbsentShardException(shardIndex));
    return Optional.of(attachment.shard());
  }

  /** Lets the next view be older than the last, for a copy, which can follow another history. */
  void resetPublishedPosition() {
    publishedPosition = LogPosition.ZERO;
  }

  /** Returns the attached shards in index order. Any thread may call it. */
  List<Shard> getShards() {
    return shards;
  }

  /** Completes when the shard has applied {@code position}, and fails if it is detached. */
  CompletableFuture<Shard> waitForShard(int shardIndex, LogPosition position) {
    Attachment attachment = attachments.get(shardIndex);
    return attachment == null
        ? CompletableFuture.failedFuture(createAbsentShardException(shardIndex))
        : attachment.waiters().waitUntilReached(position).thenApply(_ -> attachment.shard());
  }

  /** Applies what the log holds. Any thread may call it; calls are coalesced. */
  void schedulePass() {
    if (!isPassScheduled.getAndSet(true)) {
      eventLoop.execute(
          () -> {
            isPassScheduled.set(false);
            headGroup.requestPass();
          });
    }
  }

  /** Detaches the shard if {@code failure} requires that. Any thread may call it. */
  void reportFailure(Shard shard, ShardException failure) {
    if (failure.getKind().requiresClose()) {
      eventLoop.execute(() -> detachFailedShard(shard, failure));
    }
  }

  /** A damaged block fails only the reads that need it, so the shard stays attached. */
  private void reportReadFailure(Shard shard, ShardException failure) {
    if (failure.getKind() != ShardException.Kind.DAMAGED) {
      reportFailure(shard, failure);
      return;
    }
    eventLoop.execute(
        () -> {
          if (shards.contains(shard)) {
            onReadDamaged.accept(shard, failure);
          }
        });
  }

  /** Any thread may call it. */
  LogPosition getAppliedPosition() {
    return appliedPosition;
  }

  /** Any thread may call it. */
  CompletableFuture<Void> waitUntilApplied(LogPosition position) {
    return viewWaiters.waitUntilReached(position);
  }

  /** Any thread may call it. */
  ReadView acquireView() {
    for (StoreSnapshot snapshot = newestSnapshot; snapshot != null; snapshot = newestSnapshot) {
      ReadView view = snapshot.tryAcquireView();
      if (view != null) {
        return view;
      }
    }
    throw new ShardException(
        ShardException.Kind.CLOSED, "there is no view, because a shard is absent or catching up");
  }

  Optional<Store.Digests> getDigests(LogPosition position) {
    return shards.isEmpty()
        ? Optional.empty()
        : barriers.getDigests(position, shards.getFirst().getState().shardCount());
  }

  Optional<Long> findShardDigest(int shardIndex, Cursor barrier) {
    return barriers.findShardDigest(shardIndex, barrier);
  }

  Optional<ReadView> acquireBarrierView(LogPosition position) {
    return barriers.acquireView(position);
  }

  void removeExpiredEntries() {
    barriers.releaseExpiredSnapshots();
    viewWaiters.removeCompleted();
    attachments.values().forEach(attachment -> attachment.waiters().removeCompleted());
  }

  private void finishHeadPass(ApplyPass pass) {
    finishPass(pass, headGroup);
  }

  private void finishCatchUpPass(ApplyPass pass) {
    finishPass(pass, catchUpGroup);
    if (pass.hasReachedLogEnd()) {
      for (ApplyPass.ShardWrite write : pass.getWrites()) {
        if (write.getFailure() == null && catchUpGroup.removeShard(write.getShard())) {
          headGroup.addShard(write.getShard());
        }
      }
      schedulePass();
    }
  }

  private void finishPass(ApplyPass pass, ApplyGroup group) {
    ShardException transientFailure = null;
    for (ApplyPass.ShardWrite write : pass.getWrites()) {
      Shard shard = write.getShard();
      ShardException failure = write.getFailure();
      if (failure == null) {
        recordProgress(shard, pass, write.hasAdvanced());
      } else if (failure.getKind().requiresClose()) {
        detachFailedShard(shard, failure);
      } else if (failure.getKind() == ShardException.Kind.TRANSIENT) {
        transientFailure = failure;
      }
    }
    if (transientFailure != null && !isStalled) {
      logger.warn("Apply is stalled and will be retried: {}", transientFailure.getMessage());
    }
    isStalled = transientFailure != null;
    updateReplayMode(group.getShardCount() == shards.size() && !pass.hasReachedLogEnd());
    // Only the finished group's shards are certain to be between two writes.
    boolean hasNewSnapshot = group.getShardCount() == shards.size() && publishSnapshot();
    updateAppliedPosition();
    if (hasNewSnapshot) {
      viewWaiters.advanceTo(appliedPosition);
    }
  }

  private void updateReplayMode(boolean hasBacklog) {
    boolean wasReplaying = backlogPassCount == MIN_REPLAY_PASS_COUNT;
    backlogPassCount = hasBacklog ? Math.min(backlogPassCount + 1, MIN_REPLAY_PASS_COUNT) : 0;
    if (wasReplaying != (backlogPassCount == MIN_REPLAY_PASS_COUNT)) {
      engineFactory.setReplaying(!wasReplaying);
    }
  }

  private void recordProgress(Shard shard, ApplyPass pass, boolean hasAdvanced) {
    Attachment attachment = attachments.get(shard.getIndex());
    if (attachment == null || !attachment.shard().equals(shard) || !shard.isCursorConfirmed()) {
      return;
    }
    if (hasAdvanced && pass.endsAtBarrier()) {
      try {
        barriers.addShard(shard, pass.retainsSnapshot());
      } catch (ShardException e) {
        reportFailure(shard, e);
      }
    }
    attachment.waiters().advanceTo(shard.getPosition());
  }

  private boolean publishSnapshot() {
    if (!isComplete(shards)) {
      return false;
    }
    Cursor cursor = shards.getFirst().getCursor();
    StoreSnapshot previous = newestSnapshot;
    if ((previous != null && previous.getCursor().equals(cursor))
        || cursor.position().isBefore(publishedPosition)) {
      return false;
    }
    for (Shard shard : shards) {
      if (!shard.isCursorConfirmed() || !shard.getCursor().equals(cursor)) {
        return false;
      }
    }
    List<StoreSnapshot.Part> parts = new ArrayList<>(shards.size());
    for (Shard shard : shards) {
      try {
        parts.add(new StoreSnapshot.Part(shard, shard.createSnapshot()));
      } catch (ShardException e) {
        parts.forEach(part -> part.snapshot().close());
        reportFailure(shard, e);
        return false;
      }
    }
    publishedPosition = cursor.position();
    replaceSnapshot(new StoreSnapshot(cursor, parts, this::reportReadFailure));
    return true;
  }

  private void replaceSnapshot(@Nullable StoreSnapshot snapshot) {
    StoreSnapshot previous = newestSnapshot;
    newestSnapshot = snapshot;
    if (previous != null) {
      previous.release();
    }
  }

  private void detachFailedShard(Shard shard, ShardException failure) {
    if (shards.contains(shard) && detachShard(shard.getIndex()).isPresent()) {
      onShardFailed.accept(shard, failure);
    }
  }

  private void updateShards() {
    shards = attachments.values().stream().map(Attachment::shard).toList();
    updateAppliedPosition();
  }

  private void updateAppliedPosition() {
    long lowestPosition = isComplete(shards) ? Long.MAX_VALUE : 0;
    for (Shard shard : shards) {
      lowestPosition = Math.min(lowestPosition, shard.getPosition().value());
    }
    appliedPosition = new LogPosition(lowestPosition);
  }

  static boolean isComplete(List<Shard> shards) {
    return !shards.isEmpty() && shards.size() == shards.getFirst().getState().shardCount();
  }

  private static ShardException createAbsentShardException(int shardIndex) {
    return new ShardException(
        ShardException.Kind.CLOSED, "shardIndex=" + shardIndex + " is not open");
  }
}
