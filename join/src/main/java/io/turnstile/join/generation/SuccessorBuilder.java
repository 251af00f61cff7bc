package io.turnstile.join.generation;

import io.turnstile.join.JoinProgress;
import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.join.StepRunner;
import io.turnstile.join.copy.PeerShards;
import io.turnstile.join.copy.ShardTransfers;
import io.turnstile.join.copy.SnapshotCopier;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLog.ReadResult;
import io.turnstile.log.CommitPoint;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.membership.JoinDependencies;
import io.turnstile.replication.Tail;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
import io.turnstile.storage.GenerationFiles;
import io.turnstile.storage.Store;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills the successor generation, without any commit, and without changing the live one. Confined
 * to the lifecycle's event loop.
 *
 * <ol>
 *   <li>Starts its log at or before the leader's commit point, unless it has one that continues.
 *   <li>Follows the tail, and copies the shards that it lacks.
 *   <li>Applies the log through a new commit point of the leader.
 *   <li>Compares each shard's digest with a trusted copy's, and repeats 2 for those that differ.
 *   <li>Stops the tail, and makes the log and the shards durable at the log's end.
 * </ol>
 *
 * After a crash, the files on disk determine what remains of steps 1 and 2.
 */
final class SuccessorBuilder {
  /** What the builder uses besides its generation. */
  record Services(
      JoinDependencies node,
      EventLoop loop,
      Executor worker,
      JoinProgress progress,
      PeerShards peerShards,
      Supplier<CompletableFuture<CommitPoint>> fetchLeaderPoint,
      Consumer<Phase> onPhaseChanged,
      Runnable onComplete) {}

  /** A shard that is ahead of the leader for this long is of a discarded history. */
  private static final Duration CURSOR_CONFIRMATION_TIMEOUT = Duration.ofSeconds(10);

  private final Services services;
  private final EventLoop loop;
  private final StepRunner steps;
  private final Generation successor;
  private final ConsensusLog log;
  private final Store store;
  private final SnapshotCopier copier;
  private final int shardCount;
  private boolean isStoreOpen;

  /** True from the end of step 1 until step 5 ends; only then does a loss interrupt the steps. */
  private boolean isFilling;

  /** Non-null during steps 3 and 4. */
  private @Nullable SuccessorComparison comparison;

  /** The last change of the successor's files by this class; each waits for the one before. */
  private CompletableFuture<?> lastOperation = CompletableFuture.allOf();

  SuccessorBuilder(
      Services services, StepRunner steps, Generation successor, ShardTransfers transfers) {
    this.services = services;
    this.steps = steps;
    this.successor = successor;
    loop = services.loop();
    log = successor.changeLog();
    store = successor.store();
    shardCount = services.node().membershipView().getMembership().orElseThrow().shardCount();
    copier = transfers.createSuccessorCopier(log, store);
    copier.setInstallationListener(_ -> handleShardInstalled());
    // The live log no longer brings the changes of the view.
    var _ =
        log.addListener(
            batch ->
                batch
                    .findLastMembership()
                    .ifPresent(
                        view ->
                            services
                                .worker()
                                .execute(() -> services.node().membershipView().offer(view))));
  }

  Generation getSuccessor() {
    return successor;
  }

  /** Returns the latest commit that the successor has. A copied shard can be ahead of its log. */
  Optional<Cursor> findLatestCursor() {
    return Stream.concat(
            log.getBounds().map(ChangeLog.Bounds::end).stream(),
            isStoreOpen ? store.listUnconfirmedCursors().stream() : Stream.empty())
        .max(Comparator.comparing(Cursor::position));
  }

  /** Runs all steps. Also follows a completed build that could not be installed. */
  void start() {
    steps.runStep(
        "start the successor's log",
        () ->
            enqueueOperation(
                () ->
                    log.getBounds().isPresent()
                        ? openStore()
                        : resetSuccessor(/* mayShareSnapshots= */ true)),
        _ -> fillSuccessor());
  }

  /** Stops all work, and deletes the successor's files. */
  CompletableFuture<?> deleteSuccessor(GenerationFiles files) {
    stopFilling();
    Supplier<CompletableFuture<?>> deletion =
        () ->
            CompletableFuture.runAsync(() -> log.reopen(files::deleteSuccessor), services.worker());
    return enqueueOperation(() -> isStoreOpen ? store.reopenShards(deletion) : deletion.get());
  }

  /** Returns a value that changes whenever the build advances. */
  long getProgressCounter() {
    return services.progress().getStatus().copiedBytes() + store.getAppliedPosition().value();
  }

  /** The log can have started at another joiner's snapshot, which only a slow node continues. */
  void restartIfOutpaced() {
    SlowTail.findLoss(successor.tail(), store).ifPresent(this::handleTailLost);
  }

  private void cancelSteps() {
    steps.cancelSteps();
    Optional.ofNullable(comparison).ifPresent(SuccessorComparison::close);
    comparison = null;
  }

  private void stopFilling() {
    isFilling = false;
    cancelSteps();
    CompletableFuture<Void> copiesStopped = copier.cancelCopies();
    CompletableFuture<Void> tailStopped = successor.tail().stop();
    var _ = enqueueOperation(() -> CompletableFuture.allOf(copiesStopped, tailStopped));
  }

  /**
   * Keeps the files of the discarded shards for reuse. Only the first log may start at the snapshot
   * of another joiner, because that cursor could be lost again and again.
   */
  private CompletableFuture<?> resetSuccessor(boolean mayShareSnapshots) {
    return Futures.collectAll(IntStream.range(0, shardCount).mapToObj(store::discardShard).toList())
        .thenComposeAsync(_ -> services.fetchLeaderPoint().get(), loop)
        .thenComposeAsync(
            point ->
                mayShareSnapshots
                    ? copier.chooseLogStart(point.cursor())
                    : CompletableFuture.completedFuture(point.cursor()),
            loop)
        .thenAcceptAsync(log::reset, services.worker())
        .thenComposeAsync(_ -> openStore(), loop);
  }

  private CompletableFuture<Void> openStore() {
    if (isStoreOpen) {
      return CompletableFuture.allOf();
    }
    isStoreOpen = true;
    return CompletableFuture.allOf(
        store.open(
            shardCount,
            /* shouldVerify= */ true,
            (shardIndex, reason) -> loop.execute(() -> handleShardLost(shardIndex, reason))));
  }

  private void fillSuccessor() {
    isFilling = true;
    copyMissingShards();
  }

  private void copyMissingShards() {
    cancelSteps();
    successor
        .tail()
        .start(services.progress().getNodeId(), loss -> loop.execute(() -> handleTailLost(loss)));
    List<Integer> missingIndexes = listMissingShards();
    publishShardCounts();
    services.onPhaseChanged().accept(Phase.COPYING);
    copier.copyShards(missingIndexes);
    if (copier.isIdle()) {
      verifySuccessor();
    }
  }

  private void handleShardInstalled() {
    publishShardCounts();
    if (copier.isIdle() && listMissingShards().isEmpty()) {
      verifySuccessor();
    } else if (copier.isIdle()) {
      copyMissingShards();
    }
  }

  private void handleShardLost(int shardIndex, String reason) {
    copier.handleShardLost(shardIndex);
    if (isFilling) {
      services.progress().recordRestart("shardIndex=" + shardIndex + ": " + reason);
      copyMissingShards();
    }
  }

  private void handleTailLost(Tail.Loss loss) {
    if (isFilling) {
      restartBuild(loss.reason());
    }
  }

  private void restartBuild(String reason) {
    services.progress().recordRestart("every shard: " + reason);
    stopFilling();
    services.onPhaseChanged().accept(Phase.STARTING_TAIL);
    steps.runStep(
        "start the successor's log again",
        () -> enqueueOperation(() -> resetSuccessor(/* mayShareSnapshots= */ false)),
        _ -> fillSuccessor());
  }

  private void verifySuccessor() {
    cancelSteps();
    var started = new SuccessorComparison(successor, services.peerShards());
    comparison = started;
    services.onPhaseChanged().accept(Phase.CATCHING_UP);
    steps.runStep(
        "verify the successor",
        () -> {
          List<Cursor> unconfirmedCursors = store.listUnconfirmedCursors();
          return services
              .fetchLeaderPoint()
              .get()
              .thenComposeAsync(point -> verifyAt(point, unconfirmedCursors, started), loop);
        },
        Runnable::run);
  }

  /** Completes with what must follow. {@code unconfirmedCursors} precede the request for it. */
  private CompletableFuture<Runnable> verifyAt(
      CommitPoint point, List<Cursor> unconfirmedCursors, SuccessorComparison started) {
    Cursor cursor = point.cursor();
    services.progress().setBarrier(cursor.position());
    loop.schedule(
        CURSOR_CONFIRMATION_TIMEOUT,
        () ->
            unconfirmedCursors.stream()
                .filter(unconfirmed -> unconfirmed.position().isAfter(cursor.position()))
                .forEach(store::rejectUnconfirmedCursor));
    return store
        .waitUntilApplied(cursor.position())
        .thenApplyAsync(_ -> log.read(cursor, 0), services.worker())
        .thenComposeAsync(
            result ->
                switch (result) {
                  case ReadResult.Batches _ ->
                      started
                          .findMismatchedShards(cursor)
                          .thenApply(indexes -> () -> finishVerification(point, indexes));
                  case ReadResult.Diverged _ ->
                      CompletableFuture.<Runnable>completedFuture(
                          () -> restartBuild("the new log lacks the leader's cursor=" + cursor));
                  case ReadResult.Purged _, ReadResult.Damaged _ ->
                      throw new IllegalStateException(
                          "the new log cannot be read at the leader's cursor=" + cursor);
                },
            loop);
  }

  private void finishVerification(CommitPoint point, List<Integer> mismatchedIndexes) {
    cancelSteps();
    if (mismatchedIndexes.isEmpty()) {
      services.onPhaseChanged().accept(Phase.CHECKING_DIGESTS);
      steps.runStep(
          "make the successor durable",
          () -> makeDurable(point),
          _ -> {
            isFilling = false;
            services.onComplete().run();
          });
      return;
    }
    for (int shardIndex : mismatchedIndexes) {
      services
          .progress()
          .recordRestart("shardIndex=" + shardIndex + ": its digest differs from a serving peer's");
      copier.handleDigestMismatch(shardIndex);
    }
    steps.runStep(
        "discard the shards whose digests differ",
        () -> Futures.collectAll(mismatchedIndexes.stream().map(store::discardShard).toList()),
        _ -> copyMissingShards());
  }

  private CompletableFuture<Void> makeDurable(CommitPoint point) {
    return enqueueOperation(
            () ->
                successor
                    .tail()
                    .stop()
                    .thenRunAsync(() -> log.completeCommitPoint(point), services.worker()))
        .thenCompose(_ -> store.waitUntilApplied(getLogEnd()))
        .thenCompose(_ -> store.flushShards());
  }

  private LogPosition getLogEnd() {
    return log.getLastBounds().end().position();
  }

  private List<Integer> listMissingShards() {
    Set<Integer> openIndexes = store.getShardDigests().keySet();
    return IntStream.range(0, shardCount)
        .filter(index -> !openIndexes.contains(index))
        .boxed()
        .toList();
  }

  private void publishShardCounts() {
    services.progress().setShardCounts(shardCount, shardCount - listMissingShards().size());
  }

  private CompletableFuture<Void> enqueueOperation(Supplier<CompletableFuture<?>> operation) {
    CompletableFuture<Void> result =
        lastOperation
            .handle((_, _) -> true)
            .thenComposeAsync(_ -> CompletableFuture.allOf(operation.get()), loop);
    lastOperation = result;
    return result;
  }
}
