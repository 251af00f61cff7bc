package io.turnstile.join.copy;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.snapshot.CopyContext;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Orders the possible sources of a joiner: its own zone first, and voters last. The sequencer,
 * whose link every commit needs, comes after the nodes of other zones. Each list is in node ID
 * order, and can include nodes that are down.
 */
final class SourceRanking {
  /** With this many nodes that do not vote, no voter is a regular source. */
  private static final int SUFFICIENT_SOURCE_COUNT = 4;

  private final CopyContext context;

  /** A source that fails keeps its index, so that the sources of other shards do not change. */
  private final Set<Integer> rankedNodeIds = new HashSet<>();

  /** Nodes that began to serve after this position were joining together with this one. */
  private LogPosition cohortPosition = new LogPosition(Long.MAX_VALUE);

  SourceRanking(CopyContext context) {
    this.context = context;
  }

  void startCohort(LogPosition position) {
    cohortPosition = position;
    rankedNodeIds.clear();
  }

  void extendCohortTo(LogPosition position) {
    cohortPosition = Collections.min(List.of(cohortPosition, position));
  }

  boolean isLocal(Member member) {
    return member
        .getZone()
        .equals(JoinerGroups.getZone(context.getMembership(), context.localNode().getNodeId()));
  }

  /** Returns the nodes among which the joiners of this zone divide the shards. */
  List<Member> listRegularSources() {
    List<Member> localSources =
        omitVoters(listRanked(member -> !isInCohort(member) && isLocal(member)));
    return localSources.stream().anyMatch(Member::isServing)
        ? localSources
        : listRegularSourcesOfAllZones();
  }

  List<Member> listRegularSourcesOfAllZones() {
    List<Member> members = listRanked(member -> !isInCohort(member));
    List<Member> sources = omitVoters(members);
    return sources.isEmpty() ? members : sources;
  }

  List<Member> listRecentLocalJoiners() {
    return omitVoters(listRanked(member -> isInCohort(member) && isLocal(member)));
  }

  /** Returns lists of decreasing preference, which overlap and cover all serving nodes. */
  List<List<Member>> listTiers() {
    return List.of(
        listRegularSources(),
        listRecentLocalJoiners(),
        listRanked(member -> isLocal(member) && !isSequencer(member)),
        listRegularSourcesOfAllZones(),
        omitVoters(listRanked(this::isInCohort)),
        context.listOtherServingMembers().toList());
  }

  private List<Member> listRanked(Predicate<Member> filter) {
    context.listOtherServingMembers().forEach(member -> rankedNodeIds.add(member.nodeId()));
    return context.getMembership().members().stream()
        .filter(
            member -> member.servingSince().isPresent() && rankedNodeIds.contains(member.nodeId()))
        .filter(filter)
        .toList();
  }

  /** Omits the sequencer, and the other voters too if enough nodes remain. */
  private List<Member> omitVoters(List<Member> members) {
    List<Member> nonVoters = members.stream().filter(member -> !member.isVoter()).toList();
    return nonVoters.size() >= SUFFICIENT_SOURCE_COUNT
        ? nonVoters
        : members.stream().filter(member -> !isSequencer(member)).toList();
  }

  private boolean isSequencer(Member member) {
    return member.nodeId() == context.getMembership().sequencerNodeId();
  }

  private boolean isInCohort(Member member) {
    return member.servingSince().orElseThrow().isAfter(cohortPosition);
  }
}
