package io.turnstile.replication;

import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses a node's upstream candidates from the membership view alone. See journal/relay-tree.md.
 *
 * <p>The roots are the voters other than the sequencer. Below them come the serving nodes, oldest
 * first, and below those the nodes that do not serve, of which only two subscribe to existing
 * nodes. Each level adds two network hops to a strict read, so a level of serving nodes is seven
 * times as wide as the one above. Joiners need their links for the copy, and their levels grow by
 * three. A node takes the next parent on a hash ring that has spare capacity, so one change of
 * membership moves few subscriptions. Nodes that are down or leaving are left out.
 *
 * <p>Each zone has its own subtree, below its own roots. In a zone without one, only the oldest
 * node, the zone's <em>head</em>, subscribes to another zone.
 */
final class RelayTree {
  private static final int SERVING_LEVEL_GROWTH = 7;
  private static final int JOINER_LEVEL_GROWTH = 3;

  /** One more than the mean of a full level, which keeps displacements from cascading. */
  static final int MAX_CHILD_COUNT = SERVING_LEVEL_GROWTH + 1;

  private static final int FIRST_JOINER_LEVEL_WIDTH = 2;
  private static final int ALTERNATIVE_COUNT = 2;

  /**
   * The nodes from which one node may take the tail.
   *
   * @param preferred its parent, then nodes above it in the tree; subscribing to these forms no
   *     cycle
   * @param others all remaining nodes that may feed it, if they have batches that it lacks
   */
  record Candidates(List<Member> preferred, List<Member> others) {}

  private final Membership membership;
  private final int nodeId;
  private final String zone;
  private final boolean isJoiner;
  private final int levelGrowth;
  private final Set<Member> preferred = new LinkedHashSet<>();

  private RelayTree(Membership membership, int nodeId) {
    this.membership = membership;
    this.nodeId = nodeId;
    Optional<Member> self = membership.findMember(nodeId);
    zone = self.map(Member::getZone).orElse("");
    isJoiner = self.map(member -> !hasData(member) && !member.isVoter()).orElse(true);
    levelGrowth = isJoiner ? JOINER_LEVEL_GROWTH : SERVING_LEVEL_GROWTH;
  }

  /** A node that is not in the view counts as the newest joiner. */
  static Candidates findCandidates(Membership membership, int nodeId) {
    return new RelayTree(membership, nodeId).computeCandidates();
  }

  private Candidates computeCandidates() {
    List<Member> voters =
        selectMembers(
            member -> member.isVoter() && !member.isDisplaced(),
            Comparator.comparingInt(this::getVoterRank)
                .thenComparing(voter -> !isLocal(voter))
                .thenComparingLong(this::hashPair));
    List<Member> roots =
        voters.stream()
            .filter(voter -> getVoterRank(voter) == getVoterRank(voters.getFirst()))
            .toList();
    List<Member> serving =
        selectMembers(
            member -> isInTree(member) && hasData(member),
            Comparator.comparing(member -> member.servingSince().orElseThrow()));
    if (isJoiner) {
      List<Member> joiners =
          selectMembers(
              member -> isInTree(member) && !hasData(member),
              Comparator.comparing(Member::incarnation));
      addJoinerAncestors(roots, serving, joiners);
    } else if (!membership.findMember(nodeId).orElseThrow().isVoter()) {
      addServingAncestors(roots, serving);
    }
    voters.stream().filter(voter -> voter.nodeId() != nodeId).forEach(preferred::add);
    List<Member> others =
        membership.members().stream()
            .filter(member -> member.nodeId() != nodeId && !member.isDisplaced())
            .filter(member -> isJoiner || hasData(member))
            .filter(
                member -> preferred.stream().noneMatch(other -> other.nodeId() == member.nodeId()))
            .toList();
    return new Candidates(List.copyOf(preferred), others);
  }

  private void addServingAncestors(List<Member> roots, List<Member> serving) {
    List<Member> localRoots = selectLocal(roots);
    if (localRoots.isEmpty()) {
      addAncestorsThroughHead(roots, listHeads(serving, roots), selectLocal(serving));
    } else {
      addAncestors(localRoots, selectLocal(serving));
    }
  }

  private void addJoinerAncestors(List<Member> roots, List<Member> serving, List<Member> joiners) {
    List<Member> localUpstreamNodes = selectUpstreamNodes(selectLocal(roots), selectLocal(serving));
    if (localUpstreamNodes.isEmpty()) {
      addAncestorsThroughHead(
          selectUpstreamNodes(roots, serving),
          listHeads(joiners, Stream.concat(roots.stream(), serving.stream()).toList()),
          selectLocal(joiners));
      addAlternatives(serving);
    } else {
      addAncestors(localUpstreamNodes, FIRST_JOINER_LEVEL_WIDTH, 0, selectLocal(joiners));
      addAlternatives(selectLocal(serving));
    }
  }

  /** The newest serving nodes are leaves, so they have upload capacity to spare. */
  private static List<Member> selectUpstreamNodes(List<Member> roots, List<Member> serving) {
    return serving.isEmpty()
        ? roots
        : serving.subList(Math.max(0, serving.size() - FIRST_JOINER_LEVEL_WIDTH), serving.size());
  }

  /** Returns the first of {@code nodes} in each zone that has none of {@code upstreamNodes}. */
  private static List<Member> listHeads(List<Member> nodes, List<Member> upstreamNodes) {
    Set<String> fedZones =
        upstreamNodes.stream().map(Member::getZone).collect(Collectors.toCollection(HashSet::new));
    return nodes.stream().filter(member -> fedZones.add(member.getZone())).toList();
  }

  /** The heads form a tree too, so that many small zones do not overload {@code top}. */
  private void addAncestorsThroughHead(
      List<Member> top, List<Member> heads, List<Member> localNodes) {
    if (localNodes.isEmpty() || localNodes.getFirst().nodeId() == nodeId) {
      addAncestors(top, heads);
    } else {
      addAncestors(localNodes.subList(0, 1), localNodes.subList(1, localNodes.size()));
    }
  }

  private void addAncestors(List<Member> top, List<Member> nodes) {
    addAncestors(top, levelGrowth * Math.max(1, top.size()), 1, nodes);
  }

  /**
   * Arranges {@code nodes} in levels below {@code top}, and adds this node's parent and
   * alternatives. The nodes of {@code top} can be in the commit quorum, so none of them has more
   * than {@code topExtraChildCount} children above their mean.
   */
  private void addAncestors(
      List<Member> top, int firstLevelWidth, int topExtraChildCount, List<Member> nodes) {
    int index = 0;
    while (index < nodes.size() && nodes.get(index).nodeId() != nodeId) {
      index++;
    }
    List<Member> parents = top;
    int levelStart = 0;
    for (int width = firstLevelWidth; index >= levelStart + width; width *= levelGrowth) {
      parents = nodes.subList(levelStart, levelStart + width);
      levelStart += width;
    }
    List<Member> earlierSiblings = nodes.subList(levelStart, index);
    if (!parents.isEmpty()) {
      IntUnaryOperator getMaxChildCount =
          levelStart == 0
              ? siblingCount -> Math.ceilDiv(siblingCount, top.size()) + topExtraChildCount
              : _ -> levelGrowth + 1;
      preferred.add(assignParent(parents, earlierSiblings, getMaxChildCount));
    }
    addAlternatives(parents);
    addAlternatives(earlierSiblings);
  }

  /**
   * Consistent hashing with bounded loads: earlier siblings choose first. {@code getMaxChildCount}
   * takes the number of siblings so far, the choosing one included.
   */
  private Member assignParent(
      List<Member> parents, List<Member> earlierSiblings, IntUnaryOperator getMaxChildCount) {
    NavigableMap<Long, Member> ring = new TreeMap<>();
    parents.forEach(parent -> ring.put(mixBits(parent.nodeId()), parent));
    Map<Long, Integer> childCounts = new HashMap<>();
    for (int index = 0; ; index++) {
      int maxChildCount = getMaxChildCount.applyAsInt(index + 1);
      boolean isSelf = index == earlierSiblings.size();
      long key =
          findSuccessor(ring, mixBits(-(isSelf ? nodeId : earlierSiblings.get(index).nodeId())));
      while (childCounts.getOrDefault(key, 0) >= maxChildCount) {
        key = findSuccessor(ring, key + 1);
      }
      if (isSelf) {
        return Objects.requireNonNull(ring.get(key));
      }
      childCounts.merge(key, 1, Integer::sum);
    }
  }

  private static long findSuccessor(NavigableMap<Long, Member> ring, long key) {
    Long successor = ring.ceilingKey(key);
    return successor != null ? successor : ring.firstKey();
  }

  private void addAlternatives(List<Member> members) {
    members.stream()
        .filter(member -> !preferred.contains(member))
        .sorted(Comparator.comparingLong(this::hashPair))
        .limit(ALTERNATIVE_COUNT)
        .toList()
        .forEach(preferred::add);
  }

  /** A node that the view wrongly lists as down still needs a parent. */
  private boolean isInTree(Member member) {
    return !member.isVoter()
        && (member.nodeId() == nodeId || (member.isLive() && !member.isLeaving()));
  }

  private boolean isLocal(Member member) {
    return member.getZone().equals(zone);
  }

  private List<Member> selectLocal(List<Member> members) {
    return members.stream().filter(this::isLocal).toList();
  }

  private static boolean hasData(Member member) {
    return member.servingSince().isPresent();
  }

  /** Lower ranks feed first: serving before recovering, and followers before the sequencer. */
  private int getVoterRank(Member voter) {
    return (voter.isServing() ? 0 : 2) + (voter.nodeId() == membership.sequencerNodeId() ? 1 : 0);
  }

  /** The sort is stable, so node IDs break ties. */
  private List<Member> selectMembers(Predicate<Member> filter, Comparator<Member> order) {
    return membership.members().stream().filter(filter).sorted(order).toList();
  }

  private long hashPair(Member other) {
    return mixBits(((long) nodeId << Integer.SIZE) + other.nodeId());
  }

  /** A bijection, so that distinct nodes never collide on the ring. */
  private static long mixBits(long value) {
    long mixed = value * 0x9E37_79B9_7F4A_7C15L;
    mixed = (mixed ^ (mixed >>> 32)) * 0xBF58_476D_1CE4_E5B9L;
    return mixed ^ (mixed >>> 29);
  }
}
