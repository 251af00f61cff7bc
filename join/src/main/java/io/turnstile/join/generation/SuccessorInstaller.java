package io.turnstile.join.generation;

import io.turnstile.log.ChangeLog.ReadResult;
import io.turnstile.log.CommitPoint;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogState;
import io.turnstile.log.Terms;
import io.turnstile.membership.JoinDependencies;
import io.turnstile.replication.Tail;
import io.turnstile.storage.GenerationFiles;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a complete successor the live generation, if it has every commit that the live one must not
 * lose. As in Raft's InstallSnapshot, a live log that has the successor's last entry stays, because
 * this node can have acknowledged the entries after it.
 */
record SuccessorInstaller(
    JoinDependencies node, GenerationHost host, DiscardCheck discardCheck, Executor worker) {
  private static final Logger logger = LoggerFactory.getLogger(SuccessorInstaller.class);

  /** How the successor relates to the live log. */
  sealed interface Plan {
    /** The live log continues the successor's shards. */
    record KeepLog() implements Plan {}

    /** The live log, which ends at {@code liveEnd}, lacks the successor's last entry. */
    record ReplaceLog(Cursor liveEnd) implements Plan {}

    /** The live log has passed the successor, which must catch up first. */
    record Postpone() implements Plan {}
  }

  /**
   * Throws if the live generation may never be replaced by one that has {@code point}. Blocks.
   *
   * @param isContradicted whether the sequencer's log contradicts the live one
   */
  void checkReplaceable(CommitPoint point, boolean isContradicted) {
    discardCheck.checkLogMayBeDiscarded(
        point.membership().orElseThrow(), isContradicted && hasSameHistory(point));
  }

  /**
   * Fails while the live log has yet to reach the successor's end, unless {@code loss} says that it
   * never will. In that case the live tail must have stopped.
   */
  CompletableFuture<Plan> createPlan(Generation successor, Optional<Tail.Loss> loss) {
    return CompletableFuture.supplyAsync(
        () -> compareLogs(successor.changeLog().getCommitPoint(), loss), worker);
  }

  private Plan compareLogs(CommitPoint point, Optional<Tail.Loss> loss) {
    ConsensusLog log = node.changeLog();
    Cursor end = point.cursor();
    log.confirmCommitted(end);
    LogState state = log.getState();
    if (log.getRecoveryCount() > Terms.getRecoveryCount(point.term())) {
      return new Plan.Postpone();
    }
    boolean isContradicted = loss.filter(Tail.Loss::hasDiverged).isPresent();
    if (!state.committed().position().isBefore(end.position())) {
      ReadResult result = log.read(end, 0);
      if (result instanceof ReadResult.Batches) {
        log.syncThrough(end.position());
        return new Plan.KeepLog();
      } else if (result instanceof ReadResult.Diverged) {
        isContradicted = true;
      } else if (hasSameHistory(point)) {
        return new Plan.Postpone();
      }
    }
    if (loss.isEmpty()) {
      throw new IllegalStateException("the live log has not reached cursor=" + end);
    }
    checkReplaceable(point, isContradicted);
    return new Plan.ReplaceLog(state.last());
  }

  /** Returns whether no forced recovery lies between the live log's commits and {@code point}. */
  private boolean hasSameHistory(CommitPoint point) {
    return Terms.getRecoveryCount(node.changeLog().getCommitPoint().term())
        == Terms.getRecoveryCount(point.term());
  }

  /** Completes with false if nothing has changed, because the plan says so or is outdated. */
  CompletableFuture<Boolean> executePlan(Generation successor, Plan plan) {
    GenerationFiles files = host.getFiles();
    return switch (plan) {
      case Plan.Postpone _ -> CompletableFuture.completedFuture(false);
      case Plan.KeepLog _ ->
          runWithClosedShards(
              successor,
              () ->
                  CompletableFuture.runAsync(
                          () -> exchangeFiles(successor, files::installSuccessorShards), worker)
                      .thenApply(_ -> true));
      case Plan.ReplaceLog(Cursor liveEnd) ->
          runWithClosedShards(
              successor,
              () ->
                  host.installLog(
                      liveEnd,
                      () ->
                          exchangeFiles(
                              successor, () -> node.changeLog().reopen(files::installSuccessor))));
    };
  }

  private CompletableFuture<Boolean> runWithClosedShards(
      Generation successor, Supplier<CompletableFuture<Boolean>> installation) {
    var isInstalled = new AtomicBoolean();
    return successor
        .store()
        .reopenShards(
            () -> node.store().reopenShards(() -> installation.get().thenAccept(isInstalled::set)))
        .thenApply(_ -> isInstalled.get());
  }

  /** After a failure, only a start can tell which generation is live. */
  private void exchangeFiles(Generation successor, Runnable exchange) {
    Cursor end = successor.changeLog().getLastBounds().end();
    try {
      successor.changeLog().reopen(exchange);
    } catch (RuntimeException e) {
      node.environment().halt("cannot install the successor generation", e);
      throw e;
    }
    logger.info("Installed the successor generation at position={}", end.position());
  }
}
