package io.turnstile.storage;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A set of shards that apply the change log together, one {@link ApplyPass} at a time. In a
 * backlog, the next pass is read and routed while the shards write. The store's event loop owns all
 * state.
 */
final class ApplyGroup {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final ChangeLog changeLog;
  private final StoreTuning tuning;
  private final EventLoop eventLoop;
  private final Executor workers;
  private final boolean runsOnEventLoop;
  private final Consumer<ApplyPass> onPassFinished;
  private final List<Shard> shards = new ArrayList<>();
  private boolean isRunning;
  private boolean isPassRequested;

  /** A worker sets it before the running pass finishes. */
  private volatile @Nullable ApplyPass preparedPass;

  /**
   * Creates an empty group.
   *
   * @param runsOnEventLoop whether small passes avoid the handoff to {@code workers}
   * @param onPassFinished runs on the event loop, while no shard of this group is being written
   */
  ApplyGroup(
      ChangeLog changeLog,
      StoreTuning tuning,
      EventLoop eventLoop,
      Executor workers,
      boolean runsOnEventLoop,
      Consumer<ApplyPass> onPassFinished) {
    this.changeLog = changeLog;
    this.tuning = tuning;
    this.eventLoop = eventLoop;
    this.workers = workers;
    this.runsOnEventLoop = runsOnEventLoop;
    this.onPassFinished = onPassFinished;
  }

  void addShard(Shard shard) {
    shards.add(shard);
  }

  boolean removeShard(Shard shard) {
    return shards.remove(shard);
  }

  int getShardCount() {
    return shards.size();
  }

  /** Starts a pass, or another one after the running pass. */
  void requestPass() {
    isPassRequested = isRunning;
    if (isRunning || shards.isEmpty()) {
      return;
    }
    isRunning = true;
    List<Shard> passShards = List.copyOf(shards);
    ApplyPass prepared = preparedPass;
    preparedPass = null;
    if (prepared != null && prepared.continuesFrom(passShards)) {
      // The log may have grown since it was read.
      isPassRequested = true;
      runPass(prepared, passShards);
    } else if (runsOnEventLoop) {
      runPass(readPass(passShards, Shard::getCursor), passShards);
    } else {
      workers.execute(() -> runPass(readPass(passShards, Shard::getCursor), passShards));
    }
  }

  private ApplyPass readPass(List<Shard> passShards, Function<Shard, Cursor> getStart) {
    return new ApplyPass(changeLog, passShards, getStart, tuning.maxPassBytes());
  }

  private void runPass(ApplyPass pass, List<Shard> passShards) {
    List<ApplyPass.ShardWrite> writes = pass.getWrites();
    if (runsOnEventLoop && pass.getMutationCount() < tuning.parallelMutationCount()) {
      writes.forEach(ApplyPass.ShardWrite::execute);
      finishPass(pass);
      return;
    }
    List<Runnable> tasks = new ArrayList<>();
    if (!pass.hasReachedLogEnd()) {
      pass.findCommonEnd()
          .ifPresent(end -> tasks.add(() -> preparedPass = readPass(passShards, _ -> end)));
    }
    writes.forEach(write -> tasks.add(write::execute));
    var remainingTaskCount = new AtomicInteger(tasks.size());
    for (Runnable task : tasks) {
      workers.execute(
          () -> {
            task.run();
            if (remainingTaskCount.decrementAndGet() == 0) {
              eventLoop.execute(() -> finishPass(pass));
            }
          });
    }
  }

  private void finishPass(ApplyPass pass) {
    onPassFinished.accept(pass);
    if (hasTransientFailure(pass)) {
      var _ = eventLoop.schedule(RETRY_DELAY, this::startNextPass);
    } else if (isPassRequested || !pass.hasReachedLogEnd()) {
      eventLoop.execute(this::startNextPass);
    } else {
      isRunning = false;
    }
  }

  private void startNextPass() {
    isRunning = false;
    requestPass();
  }

  private static boolean hasTransientFailure(ApplyPass pass) {
    for (ApplyPass.ShardWrite write : pass.getWrites()) {
      ShardException failure = write.getFailure();
      if (failure != null && !failure.getKind().requiresClose()) {
        return true;
      }
    }
    return false;
  }
}
