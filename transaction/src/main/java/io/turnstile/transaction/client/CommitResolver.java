package io.turnstile.transaction.client;

import io.turnstile.log.Cursor;
import io.turnstile.log.LogKey;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Registration;
import io.turnstile.sequencer.protocol.Outcome;
import io.turnstile.transaction.OriginContext;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionException.Reason;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides the commits whose session ended before their outcome arrived. Each is found in the change
 * log, or shown to be absent from it and sent again, or fails with an unknown outcome. Owned by the
 * origin's event loop.
 */
final class CommitResolver {
  private final OriginContext context;
  private final LongFunction<LogKey> createLogKey;
  private final Consumer<List<PendingOperation>> resubmitCommits;
  private final List<PendingOperation> unresolved = new ArrayList<>();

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

  /** Scans for all added commits, none of which can be after {@code epochStartPosition}. */
  void resolveCommits(long epochStartPosition) {
    if (unresolved.isEmpty()) {
      return;
    }
    List<PendingOperation> commits = List.copyOf(unresolved);
    unresolved.clear();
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
                epochStartPosition)
            .scan();
    Registration timer =
        eventLoop.schedule(
            CommitClient.RECOVERY_TIMEOUT,
            () ->
                scan.completeExceptionally(
                    new TimeoutException(
                        "the change log did not reach position=" + epochStartPosition)));
    eventLoop.onCompletion(
        scan,
        commitPositions -> {
          timer.cancel();
          completeCommits(commits, commitPositions);
        },
        failure -> {
          timer.cancel();
          commits.forEach(pending -> failUnknown(pending, String.valueOf(failure.getMessage())));
        });
  }

  /** Fails the commits that satisfy {@code condition} and whose scan has not started. */
  void failMatching(Predicate<PendingOperation> condition, String reason) {
    unresolved.stream().filter(condition).forEach(pending -> failUnknown(pending, reason));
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

  private void failUnknown(PendingOperation commit, String reason) {
    context.statistics().unknownOutcomeCount.increment();
    commit.outcome.completeExceptionally(
        new TransactionException(
            Reason.OUTCOME_UNKNOWN, "the transaction may or may not have committed: " + reason));
  }
}
