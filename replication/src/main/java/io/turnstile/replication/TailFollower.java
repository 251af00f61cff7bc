package io.turnstile.replication;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.replication.TailProtocol.Refusal;
import io.turnstile.replication.UpstreamSearch.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when and where a node subscribes, from one start of the tail to its stop. Confined to the
 * tail's event loop. Timeouts count ticks, so that a pause of this process blames no peer.
 *
 * <p>A voter subscribes only while consensus is overdue. Any other node always subscribes; it moves
 * when its upstream node fails, is silent, lags or sends a backlog too slowly, and returns to its
 * parent in the relay tree once that is current.
 */
final class TailFollower implements TailSubscription.Listener {
  private static final Logger logger = LoggerFactory.getLogger(TailFollower.class);
  private static final int RETURN_INTERVAL_TICKS = 10;
  private static final int MAX_RETRY_TICKS = 10;
  private static final int DISK_FULL_RETRY_TICKS = 10;
  private static final long BACKLOG_START_RECORD_COUNT = 100_000;

  /**
   * Lower, because each switch discards a reply, which would hold the lag at a single threshold.
   */
  private static final long BACKLOG_END_RECORD_COUNT = 10_000;

  /** How long all searches must be refused before the tail is lost, with and without unanimity. */
  private static final int UNANIMOUS_REFUSAL_TICKS = 5;

  private static final int PARTIAL_REFUSAL_TICKS = 50;

  private final TailContext context;
  private final BatchAppender appender;
  private final int nodeId;
  private final Consumer<Tail.Loss> onTailLost;
  private final UpstreamPenalties penalties;
  private final LagMonitor lagMonitor;
  private final MoveBackoff backoff = new MoveBackoff();
  private final CatchUpMonitor catchUpMonitor = new CatchUpMonitor();
  private final PartialBatch partialBatch = new PartialBatch();
  private final ReplySizeLimit replySizeLimit = new ReplySizeLimit();
  private @Nullable Membership membership;
  private RelayTree.Candidates candidates = new RelayTree.Candidates(List.of(), List.of());
  private boolean isVoter;
  private boolean isServing;

  /** Set by the catch-up monitor, until the search that it causes starts. */
  private boolean isUpstreamTooSlow;

  private @Nullable UpstreamSearch search;
  private volatile @Nullable TailSubscription subscription;
  private volatile long subscriptionCount;
  private LogPosition upstreamEnd = LogPosition.ZERO;
  private LogPosition consensusPositionAtSubscription = LogPosition.ZERO;
  private boolean isCheckingDivergence;
  private @Nullable Cursor lastKnownEnd;
  private long tickCount;
  private long nextSearchTick;
  private long nextReturnTick;
  private long firstRefusalTick = -1;
  private int silentTickCount;
  private int failedSearchCount;

  TailFollower(TailContext context, int nodeId, Consumer<Tail.Loss> onTailLost) {
    this.context = context;
    appender = context.appender();
    this.nodeId = nodeId;
    this.onTailLost = onTailLost;
    penalties = new UpstreamPenalties(context.environment().getClock());
    lagMonitor = new LagMonitor(context.network(), context.eventLoop(), appender, nodeId);
  }

  /** Thread-safe. */
  OptionalInt getUpstreamNodeId() {
    TailSubscription current = subscription;
    return current == null ? OptionalInt.empty() : OptionalInt.of(current.getUpstream().nodeId());
  }

  /** Thread-safe. */
  long getSubscriptionCount() {
    return subscriptionCount;
  }

  /** Thread-safe. */
  Duration getOutpacedDuration() {
    return catchUpMonitor.getOutpacedDuration();
  }

  void close() {
    closeSubscription();
    if (search != null) {
      search.cancel();
    }
  }

  /** Ends the tail for a cause outside the subscription. */
  void reportLoss(String reason) {
    onTailLost.accept(new Tail.Loss(reason, /* hasDiverged= */ false));
  }

  void runTick() {
    tickCount++;
    silentTickCount++;
    replySizeLimit.runTick();
    Membership view = context.membershipView().getMembership().orElse(null);
    Optional<ChangeLog.Bounds> bounds = context.changeLog().getBounds();
    if (view == null || bounds.isEmpty()) {
      return;
    }
    lastKnownEnd = bounds.get().end();
    if (subscription == null) {
      partialBatch.discardUnlessAfter(lastKnownEnd);
    }
    updateMembership(view);
    lagMonitor.runTick(view);
    backoff.runTick(!isOverdue() && !backoff.isSilenceTooLong(silentTickCount), isServing);
    long backlog = lagMonitor.getDuePosition().value() - lastKnownEnd.position().value();
    isUpstreamTooSlow =
        catchUpMonitor.runTick(isVoter || subscription == null ? 0 : Math.max(0, backlog))
            || (isUpstreamTooSlow && backlog > 0);
    superviseSubscription();
  }

  @Override
  public void onReply(
      Cursor upstreamEndCursor, LogPosition knownCommittedPosition, long recoveryCount) {
    silentTickCount = 0;
    upstreamEnd = upstreamEndCursor.position();
    appender.raiseKnownCommittedPosition(knownCommittedPosition, recoveryCount);
    TailSubscription current = Objects.requireNonNull(subscription);
    if (current.isForBacklog() != hasBacklog()) {
      subscribe(current.getUpstream());
    } else if (!isVoter && upstreamEnd.isBefore(getEnd().position())) {
      checkDivergence(upstreamEndCursor);
    }
  }

  @Override
  public void onBatch(Batch batch) {
    switch (appender.appendReceived(batch)) {
      case APPENDED, DUPLICATE -> firstRefusalTick = -1;
      case GAP -> closeSubscription();
      case DIVERGED ->
          Objects.requireNonNull(subscription)
              .fail(Refusal.DIVERGED, "its batch contradicts this node's log");
      case DISK_FULL, VERSION_REFUSED -> {
        closeSubscription();
        nextSearchTick = tickCount + DISK_FULL_RETRY_TICKS;
      }
    }
  }

  @Override
  public void onPartialBatch() {
    appender.recordFragment();
  }

  @Override
  public void onFailure(Refusal refusal, String description) {
    Member upstream = Objects.requireNonNull(subscription).getUpstream();
    logger.info("The tail from nodeId={} ended: {}", upstream.nodeId(), description);
    penalties.recordRefusal(upstream, refusal);
    if (refusal == Refusal.UNAVAILABLE) {
      replySizeLimit.recordInterruption();
    }
    close();
    search = null;
    superviseSubscription();
  }

  private void updateMembership(Membership view) {
    if (!view.equals(membership)) {
      membership = view;
      candidates = RelayTree.findCandidates(view, nodeId);
      isVoter = view.findMember(nodeId).map(Member::isVoter).orElse(false);
      isServing = view.findMember(nodeId).flatMap(Member::servingSince).isPresent();
      if (subscription != null && findCandidateIndex(candidates.preferred(), subscription) < 0) {
        nextReturnTick = tickCount;
      }
    }
  }

  private void superviseSubscription() {
    TailSubscription current = subscription;
    if (current != null) {
      current.setCoalescing(!isServing && !isVoter);
    }
    if (current != null && isVoter && isFedByConsensus()) {
      closeSubscription();
      return;
    }
    if (search != null || tickCount < nextSearchTick) {
      return;
    }
    if (current == null) {
      if (!isVoter || isOverdue()) {
        startSearch(candidates, this::handleOutcome);
      } else {
        failedSearchCount = 0;
        firstRefusalTick = -1;
      }
    } else if (backoff.isSilenceTooLong(silentTickCount)
        || ((isUpstreamLagging() || isUpstreamTooSlow) && backoff.allowsMoveForLag())) {
      isUpstreamTooSlow = false;
      penalties.recordSlowness(current.getUpstream());
      startSearch(candidates, this::handleOutcome);
    } else if (!isVoter && tickCount >= nextReturnTick) {
      nextReturnTick = tickCount + RETURN_INTERVAL_TICKS;
      searchBetterUpstream(current);
    }
  }

  private void searchBetterUpstream(TailSubscription current) {
    int index = findCandidateIndex(candidates.preferred(), current);
    if (index < 0 && findCandidateIndex(candidates.others(), current) < 0) {
      // It has stopped serving or has been removed, so any candidate is better.
      startSearch(candidates, this::handleOutcome);
    } else if (index != 0) {
      List<Member> better =
          index < 0 ? candidates.preferred() : candidates.preferred().subList(0, index);
      startSearch(
          new RelayTree.Candidates(
              better.stream().filter(member -> !penalties.isPenalized(member)).toList(), List.of()),
          outcome -> {
            if (outcome instanceof Outcome.Found found && found.isIdeal()) {
              subscribe(found.upstream());
            }
          });
    }
  }

  private static int findCandidateIndex(List<Member> members, TailSubscription current) {
    return members.stream().map(Member::nodeId).toList().indexOf(current.getUpstream().nodeId());
  }

  private void startSearch(RelayTree.Candidates searched, Consumer<Outcome> onOutcome) {
    LogPosition position = getEnd().position();
    LogPosition due = lagMonitor.getDuePosition();
    // Voters are each other's candidates; requiring progress keeps them from forming a cycle.
    var query =
        new UpstreamSearch.Query(
            searched, position, isVoter && !due.isAfter(position) ? position.plus(1) : due);
    search =
        new UpstreamSearch(
            context,
            penalties,
            query,
            outcome -> {
              search = null;
              onOutcome.accept(outcome);
            });
    search.start();
  }

  private void handleOutcome(Outcome outcome) {
    if (outcome instanceof Outcome.Found found) {
      failedSearchCount = 0;
      firstRefusalTick = -1;
      catchUpMonitor.setUpstreamLastResort(found.isLastResort());
      if (subscription != null) {
        if (backoff.isSilenceTooLong(silentTickCount)) {
          replySizeLimit.recordInterruption();
        }
        backoff.recordMove();
      }
      if (!getUpstreamNodeId().equals(OptionalInt.of(found.upstream().nodeId()))
          || backoff.isSilenceTooLong(silentTickCount)) {
        subscribe(found.upstream());
      }
      return;
    }
    failedSearchCount++;
    nextSearchTick = tickCount + Math.min(failedSearchCount, MAX_RETRY_TICKS);
    if (outcome instanceof Outcome.Refused refused) {
      handleRefusal(refused);
      return;
    }
    firstRefusalTick = -1;
    if (Integer.bitCount(failedSearchCount) == 1 || failedSearchCount % MAX_RETRY_TICKS == 0) {
      var _ = context.membershipView().refresh();
    }
  }

  private void handleRefusal(Outcome.Refused refused) {
    if (subscription != null) {
      // The upstream node has the log, but its answer to the probe is queued behind its batches.
      catchUpMonitor.setUpstreamLastResort(true);
    }
    if (firstRefusalTick < 0) {
      firstRefusalTick = tickCount;
    }
    if (tickCount - firstRefusalTick
        >= (refused.isUnanimous() ? UNANIMOUS_REFUSAL_TICKS : PARTIAL_REFUSAL_TICKS)) {
      Membership view = Objects.requireNonNull(membership);
      boolean hasDiverged =
          view.findMember(view.sequencerNodeId())
              .flatMap(penalties::findRefusal)
              .equals(Optional.of(Refusal.DIVERGED));
      boolean hasSilentPeer =
          view.members().stream()
              .filter(member -> member.nodeId() != nodeId && !member.isDisplaced())
              .anyMatch(member -> !refused.respondingNodeIds().contains(member.nodeId()));
      onTailLost.accept(new Tail.Loss(refused.reason(), hasDiverged, hasSilentPeer));
    }
  }

  private void subscribe(Member upstream) {
    closeSubscription();
    Cursor cursor = getEnd();
    logger.info(
        "Taking the tail from nodeId={} after position={}", upstream.nodeId(), cursor.position());
    var started =
        new TailSubscription(
            context.network(),
            context.eventLoop(),
            upstream,
            hasBacklog(),
            context.environment().getRandom().nextLong(),
            cursor,
            partialBatch,
            replySizeLimit,
            this);
    subscription = started;
    subscriptionCount = getSubscriptionCount() + 1;
    silentTickCount = 0;
    isUpstreamTooSlow = false;
    upstreamEnd = new LogPosition(Long.MAX_VALUE);
    consensusPositionAtSubscription = context.changeLog().getConsensusPosition();
    nextReturnTick = tickCount + RETURN_INTERVAL_TICKS;
    started.setCoalescing(!isServing && !isVoter);
    started.sendPolls();
  }

  private void closeSubscription() {
    TailSubscription current = subscription;
    if (current != null) {
      current.close();
      subscription = null;
    }
  }

  /**
   * An upstream node with a shorter log cannot check this node's cursor, so this node checks its.
   */
  private void checkDivergence(Cursor upstreamEndCursor) {
    TailSubscription checked = subscription;
    if (checked == null || isCheckingDivergence) {
      return;
    }
    isCheckingDivergence = true;
    context
        .diskReaders()
        .execute(
            () -> {
              boolean hasDiverged =
                  context.changeLog().read(upstreamEndCursor, 0)
                      instanceof ChangeLog.ReadResult.Diverged;
              context
                  .eventLoop()
                  .execute(
                      () -> {
                        isCheckingDivergence = false;
                        if (hasDiverged) {
                          checked.fail(
                              Refusal.DIVERGED,
                              "its log ends at cursor="
                                  + upstreamEndCursor
                                  + ", which is not in this node's log");
                        }
                      });
            });
  }

  private boolean isFedByConsensus() {
    LogPosition position = context.changeLog().getConsensusPosition();
    return position.isAfter(consensusPositionAtSubscription)
        && !position.isBefore(lagMonitor.getDuePosition());
  }

  private boolean hasBacklog() {
    long thresholdRecordCount =
        subscription != null && subscription.isForBacklog()
            ? BACKLOG_END_RECORD_COUNT
            : BACKLOG_START_RECORD_COUNT;
    return !isServing
        && !isVoter
        && getEnd()
            .position()
            .plus(thresholdRecordCount)
            .isBefore(appender.getKnownCommittedPosition());
  }

  private boolean isOverdue() {
    return getEnd().position().isBefore(lagMonitor.getDuePosition());
  }

  /** A reply that was queued on a slow link reports an old end too, so this covers slowness. */
  private boolean isUpstreamLagging() {
    return isOverdue() && upstreamEnd.isBefore(lagMonitor.getDuePosition());
  }

  /** A voter's log has no bounds while another thread replaces it. */
  private Cursor getEnd() {
    return context
        .changeLog()
        .getBounds()
        .map(ChangeLog.Bounds::end)
        .orElseGet(() -> Objects.requireNonNull(lastKnownEnd));
  }
}
