package io.turnstile.replication;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.replication.TailProtocol.Refusal;
import io.turnstile.runtime.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Probes candidates for one that can continue from a cursor: first the best alone, then all
 * preferred ones, and the others only if this node is missing batches. Confined to an event loop.
 */
final class UpstreamSearch {
  /** The result of a search. */
  sealed interface Outcome {
    /**
     * {@code isIdeal} tells that the node is preferred, current, unpenalized and not overloaded.
     * {@code isLastResort} tells that it has been slow, and that others have purged the batches.
     */
    record Found(Member upstream, boolean isIdeal, boolean isLastResort) implements Outcome {}

    /** No node that answered can continue now, but none has ruled it out. */
    record Unavailable() implements Outcome {}

    /**
     * No node can continue. {@code isUnanimous} tells that every voter and serving node refused.
     * {@code respondingNodeIds} are those that have described their logs.
     */
    record Refused(
        LogPosition position, String reason, boolean isUnanimous, Set<Integer> respondingNodeIds)
        implements Outcome {}
  }

  /**
   * What the searching node needs.
   *
   * @param duePosition a node whose log ends before this position is lagging
   */
  record Query(RelayTree.Candidates candidates, LogPosition position, LogPosition duePosition) {}

  private record Answer(ChangeLog.Bounds bounds, int subscriberCount) {}

  /** How long a better candidate's answer is awaited. */
  private static final Duration STAGE_DELAY = Duration.ofMillis(50);

  private static final int OVERLOAD_SUBSCRIBER_COUNT = RelayTree.MAX_CHILD_COUNT + 1;

  private final TailContext context;
  private final EventLoop eventLoop;
  private final UpstreamPenalties penalties;
  private final Query query;
  private final Consumer<Outcome> onOutcome;
  private final Map<Integer, Member> probedMembers = new LinkedHashMap<>();
  private final Set<Integer> pendingNodeIds = new HashSet<>();
  private final Set<Integer> respondingNodeIds = new HashSet<>();
  private final Map<Integer, Answer> answers = new HashMap<>();
  private boolean isWaitOver;
  private boolean isDone;

  UpstreamSearch(
      TailContext context, UpstreamPenalties penalties, Query query, Consumer<Outcome> onOutcome) {
    this.context = context;
    eventLoop = context.eventLoop();
    this.penalties = penalties;
    this.query = query;
    this.onOutcome = onOutcome;
  }

  void start() {
    List<Member> preferred = query.candidates.preferred();
    probeAll(preferred.stream().filter(member -> !penalties.isPenalized(member)).limit(1).toList());
    var _ = eventLoop.schedule(STAGE_DELAY, () -> probeAll(preferred));
    var _ =
        eventLoop.schedule(
            STAGE_DELAY.multipliedBy(2),
            () -> {
              isWaitOver = true;
              decide();
            });
    eventLoop.execute(this::decide);
  }

  void cancel() {
    isDone = true;
  }

  private void probeAll(List<Member> members) {
    for (Member member : members) {
      if (!isDone && probedMembers.putIfAbsent(member.nodeId(), member) == null) {
        pendingNodeIds.add(member.nodeId());
        eventLoop.onCompletion(
            TailProtocol.sendProbe(context.network(), member),
            status -> {
              // A node whose reads hang answers without bounds, although it has a log.
              if (status.bounds().isPresent()) {
                respondingNodeIds.add(member.nodeId());
              }
              status
                  .bounds()
                  // A log from before this log's forced recovery can neither continue nor refute
                  // it.
                  .filter(_ -> status.recoveryCount() >= context.changeLog().getRecoveryCount())
                  .ifPresent(
                      bounds -> recordAnswer(member, new Answer(bounds, status.subscriberCount())));
              finishProbe(member);
            },
            _ -> finishProbe(member));
      }
    }
  }

  /** After a restart, this node can hold batches that the peer has purged, as uncommitted ones. */
  private void recordAnswer(Member member, Answer answer) {
    answers.put(member.nodeId(), answer);
    context.changeLog().confirmCommitted(answer.bounds.start());
  }

  private void finishProbe(Member member) {
    pendingNodeIds.remove(member.nodeId());
    decide();
  }

  private void decide() {
    if (isDone) {
      return;
    }
    for (Member member : query.candidates.preferred()) {
      if (isIdeal(member)) {
        finish(new Outcome.Found(member, /* isIdeal= */ true, /* isLastResort= */ false));
        return;
      }
      if (!isWaitOver
          && pendingNodeIds.contains(member.nodeId())
          && !penalties.isPenalized(member)) {
        return;
      }
    }
    probeAll(query.candidates.preferred());
    if (!pendingNodeIds.isEmpty() && !isWaitOver) {
      return;
    }
    Optional<Member> fallback = findFallback();
    boolean isLastResort =
        fallback.filter(penalties::isPenalized).isPresent() && findRefusingMember().isPresent();
    if (isLastResort) {
      probeAll(query.candidates.others());
    }
    if (fallback.isPresent()
        && (pendingNodeIds.isEmpty() || (isCurrent(fallback.get()) && !isLastResort))) {
      finish(new Outcome.Found(fallback.get(), /* isIdeal= */ false, isLastResort));
      return;
    }
    if (pendingNodeIds.isEmpty()
        && (query.position.isBefore(query.duePosition) || findRefusingMember().isPresent())) {
      probeAll(query.candidates.others());
    }
    if (pendingNodeIds.isEmpty()) {
      finish(explainFailure());
    }
  }

  private boolean isIdeal(Member member) {
    return canContinue(member)
        && isCurrent(member)
        && !penalties.isPenalized(member)
        && getAnswer(member).subscriberCount < OVERLOAD_SUBSCRIBER_COUNT;
  }

  /** Accepts a preferred node that is current, or any node with batches that this one lacks. */
  private Optional<Member> findFallback() {
    return probedMembers.values().stream()
        .filter(this::canContinue)
        .filter(
            member ->
                getEnd(member).isAfter(query.position)
                    || (isCurrent(member) && query.candidates.preferred().contains(member)))
        .min(
            Comparator.<Member>comparingLong(
                    member -> -Math.min(getEnd(member).value(), query.duePosition.value()))
                .thenComparing(penalties::isPenalized)
                .thenComparingInt(member -> getAnswer(member).subscriberCount));
  }

  private Outcome explainFailure() {
    Optional<Member> refusing = findRefusingMember();
    if (refusing.isEmpty() || probedMembers.values().stream().anyMatch(this::isOnlyDelayed)) {
      return new Outcome.Unavailable();
    }
    Member member = refusing.get();
    LogPosition start = getAnswer(member).bounds.start().position();
    String reason =
        start.isAfter(query.position)
            ? "resumePosition="
                + query.position
                + " is below logStartPosition="
                + start
                + " on nodeId="
                + member.nodeId()
            : "the log at resumePosition="
                + query.position
                + " has diverged from the log on nodeId="
                + member.nodeId();
    boolean isUnanimous =
        probedMembers.values().stream()
            .filter(UpstreamSearch::isAuthoritative)
            .allMatch(this::hasRefused);
    return new Outcome.Refused(
        query.position,
        reason + ", and no other node can continue from there",
        isUnanimous,
        Set.copyOf(respondingNodeIds));
  }

  /** Whether the node has the next batch, but is busy or is repairing it. */
  private boolean isOnlyDelayed(Member member) {
    return answers.containsKey(member.nodeId())
        && !hasRefused(member)
        && getEnd(member).isAfter(query.position);
  }

  private Optional<Member> findRefusingMember() {
    return probedMembers.values().stream()
        .filter(member -> isAuthoritative(member) && hasRefused(member))
        .findFirst();
  }

  private static boolean isAuthoritative(Member member) {
    return member.isServing() || member.isVoter();
  }

  private boolean hasRefused(Member member) {
    Answer answer = answers.get(member.nodeId());
    return answer != null
        && (answer.bounds.start().position().isAfter(query.position)
            || penalties.findRefusal(member).equals(Optional.of(Refusal.DIVERGED)));
  }

  private boolean canContinue(Member member) {
    return answers.containsKey(member.nodeId())
        && !hasRefused(member)
        && penalties.findRefusal(member).isEmpty();
  }

  private boolean isCurrent(Member member) {
    return !getEnd(member).isBefore(query.duePosition);
  }

  private LogPosition getEnd(Member member) {
    return getAnswer(member).bounds.end().position();
  }

  private Answer getAnswer(Member member) {
    return Objects.requireNonNull(answers.get(member.nodeId()));
  }

  private void finish(Outcome outcome) {
    isDone = true;
    onOutcome.accept(outcome);
  }
}
