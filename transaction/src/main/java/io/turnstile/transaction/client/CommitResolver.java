package io.turnstile.transaction.client;

import io.turnstile.log.Cursor;
import io.turnstile.log.LogKey;
import io.turnstile.log.Terms;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Registration;
import io.turnstile.sequencer.protocol.Outcome;
import io.turnstile.transaction.OriginContext;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionException.Reason;
import io.turnstile.transaction.snapshot.SnapshotProvider;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides the commits whose session ended before their outcome arrived. Each is found in the change
 * log, or shown to be absent from it and sent again, or fails with an unknown outcome. Only a log
 * that follows the newest known history decides. Owned by the origin's event loop.
 */
final class CommitResolver {
  private record RunningScan(CompletableFuture<?> result, List<PendingOperation> commits) {}

  private final OriginContext context;
  private final LongFunction<LogKey> createLogKey;
  private final Consumer<List<PendingOperation>> resubmitCommits;
  private final List<PendingOperation> unresolved = new ArrayList<>();
  private final List<RunningScan> runningScans = new ArrayList<>();

  /**
   * Creates a resolver without commits.
   *
   * @param createLogKey returns the log key of a transaction ID
   * @param resubmitCommits receives the commits whose earlier submission can never be logged
   */
  CommitResolver(
      OriginContext context,
      LongFunction<LogKey> createLogKey,
      Consumer<List<PendingOperation>> resubmitCommits) {
    this.context = context;
    this.createLogKey = createLogKey;
    this.resubmitCommits = resubmitCommits;
  }

  void addFirst(PendingOperation commit) {
    unresolved.addFirst(commit);
  }

  /** Stops the running scans, and leaves their commits to the next {@link #resolveCommits}. */
  void cancelScans() {
    while (!runningScans.isEmpty()) {
      RunningScan scan = runningScans.removeFirst();
      unresolved.addAll(scan.commits());
      scan.result().cancel(false);
    }
  }

  /**
   * Scans for all added commits, none of which can be after {@code epochStartPosition} in the
   * history with {@code recoveryCount}.
   */
  void resolveCommits(long recoveryCount, long epochStartPosition) {
    // This needs no scan: the recovered log ends before the first position that they could have.
    Predicate<PendingOperation> isDiscarded =
        pending ->
            pending.recoveryCount != recoveryCount
                && pending.firstScanPosition >= epochStartPosition;
    List<PendingOperation> discardedCommits = unresolved.stream().filter(isDiscarded).toList();
    unresolved.removeIf(isDiscarded);
    discardedCommits.forEach(
        pending ->
            pending.outcome.completeExceptionally(SnapshotProvider.createRecoveryConflict()));
    // The start cursors of different histories are not comparable.
    Map<Long, List<PendingOperation>> commitsByRecoveryCount =
        unresolved.stream()
            .collect(
                Collectors.groupingBy(
                    pending -> pending.recoveryCount, TreeMap::new, Collectors.toList()));
    unresolved.clear();
    commitsByRecoveryCount
        .values()
        .forEach(commits -> startScan(commits, recoveryCount, epochStartPosition));
  }

  private void startScan(
      List<PendingOperation> commits, long recoveryCount, long epochStartPosition) {
    Set<LogKey> logKeys = commits.stream().map(this::getLogKey).collect(Collectors.toSet());
    Cursor start =
        commits.stream()
            .map(pending -> Objects.requireNonNull(pending.scanStart))
            .min(Comparator.comparing(Cursor::position))
            .orElseThrow();
    EventLoop eventLoop = context.eventLoop();
    CompletableFuture<Map<LogKey, Long>> scan =
        new CommitScanner(
                context.changeLog(),
                eventLoop,
                context.workers(),
                (key, _) -> logKeys.contains(key),
                Integer.MAX_VALUE,
                start,
                epochStartPosition,
                recoveryCount)
            .scan();
    var runningScan = new RunningScan(scan, commits);
    runningScans.add(runningScan);
    Registration timer =
        eventLoop.schedule(
            CommitClient.RECOVERY_TIMEOUT,
            () ->
                scan.completeExceptionally(
                    new TimeoutException(
                        "the change log did not reach position="
                            + epochStartPosition
                            + " in the sequencer's history")));
    eventLoop.onCompletion(
        scan,
        commitPositions -> {
          timer.cancel();
          if (!runningScans.remove(runningScan)) {
            return;
          }
          long viewTerm = context.membershipView().getMembership().orElseThrow().term();
          if (Terms.getRecoveryCount(viewTerm) > recoveryCount) {
            // That view ends the session, and the next one scans its own history.
            unresolved.addAll(commits);
          } else {
            completeCommits(commits, commitPositions);
          }
        },
        failure -> {
          timer.cancel();
          if (runningScans.remove(runningScan)) {
            commits.forEach(pending -> failUnknown(pending, failure));
          }
        });
  }

  /** Fails the commits that satisfy {@code condition} and whose scan has not started. */
  void failMatching(Predicate<PendingOperation> condition, String reason) {
    unresolved.stream()
        .filter(condition)
        .forEach(
            pending -> failUnknown(pending, new TransactionException(Reason.NOT_SERVING, reason)));
    unresolved.removeIf(condition);
  }

  private void completeCommits(List<PendingOperation> commits, Map<LogKey, Long> commitPositions) {
    List<PendingOperation> absentCommits = new ArrayList<>();
    for (PendingOperation pending : commits) {
      Long position = commitPositions.get(getLogKey(pending));
      if (position != null) {
        pending.outcome.complete(new Outcome.Success(position));
      } else {
        absentCommits.add(pending);
      }
    }
    resubmitCommits.accept(absentCommits);
  }

  private LogKey getLogKey(PendingOperation commit) {
    return createLogKey.apply(commit.getTransactionId());
  }

  private void failUnknown(PendingOperation commit, Throwable cause) {
    context.statistics().unknownOutcomeCount.increment();
    commit.outcome.completeExceptionally(TransactionException.createUnknownOutcome(cause));
  }
}
