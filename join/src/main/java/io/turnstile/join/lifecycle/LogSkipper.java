package io.turnstile.join.lifecycle;

import io.turnstile.join.StepRunner;
import io.turnstile.log.CommitPoint;
import io.turnstile.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter that has lost its tail copies the data only after its demotion, which needs a commit. If
 * no majority can commit without this voter, its log skips the purged batches, so that it can
 * acknowledge new ones. Confined to the lifecycle's event loop.
 */
public final class LogSkipper {
  /** This node's part in consensus. */
  public interface VoterLog {
    /** Completes with a point if the leader cannot commit unless the log continues from there. */
    CompletableFuture<Optional<CommitPoint>> findSkipPoint();

    /** Completes with the verified shards on the leader's disk, or none if it does not answer. */
    CompletableFuture<List<Integer>> listLeaderShards();

    CompletableFuture<Void> skipLogTo(CommitPoint point);
  }

  private static final Logger logger = LoggerFactory.getLogger(LogSkipper.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  private final EventLoop loop;
  private final VoterLog voterLog;
  private final Function<CommitPoint, CompletableFuture<Void>> prepareSkip;
  private final StepRunner steps;
  private CompletableFuture<Void> lastSkip = CompletableFuture.allOf();

  /** {@code prepareSkip} stops the tail and discards the shards, or fails. */
  LogSkipper(
      EventLoop loop,
      VoterLog voterLog,
      Function<CommitPoint, CompletableFuture<Void>> prepareSkip) {
    this.loop = loop;
    this.voterLog = voterLog;
    this.prepareSkip = prepareSkip;
    steps = new StepRunner(loop, _ -> false);
  }

  /** Asks the leader repeatedly, until {@link #stop}. */
  void start() {
    var delay = new CompletableFuture<Boolean>();
    var _ = loop.schedule(CHECK_INTERVAL, () -> delay.complete(true));
    steps.runStep(
        "find the point to skip to",
        () -> delay.thenCompose(_ -> voterLog.findSkipPoint()),
        point -> point.ifPresentOrElse(this::skipTo, this::start));
  }

  /** Completes when no skip is in progress. */
  CompletableFuture<?> stop() {
    steps.cancelSteps();
    return lastSkip.handle((_, _) -> true);
  }

  /** A failed attempt is not repeated with {@code point}, because the leader's offer may end. */
  private void skipTo(CommitPoint point) {
    steps.runStep(
        "skip the purged batches",
        () -> {
          lastSkip = prepareSkip.apply(point).thenCompose(_ -> voterLog.skipLogTo(point));
          return lastSkip.handle((_, failure) -> Optional.ofNullable(failure));
        },
        failure -> {
          failure.ifPresent(
              cause ->
                  logger.info(
                      "Not skipping to position={}: {}",
                      point.cursor().position(),
                      cause.toString()));
          start();
        });
  }
}
