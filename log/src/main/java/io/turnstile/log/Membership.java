package io.turnstile.log;

import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.Codec;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * The complete membership view. Every change logs the whole view.
 *
 * <p>It is stored and sent as a {@link io.turnstile.runtime.message.MessageCodec} message, so it
 * and the records in it can gain components. A sequencer drops those that its release lacks, so a
 * new one keeps its default until {@code clusterVersion} says that every member knows it.
 *
 * @param position the position of the record that holds this view
 * @param members in node ID order
 * @param history of the log up to this view
 * @param clusterVersion every member's release supports it, and it never decreases
 * @param slots in name order
 */
public record Membership(
    UUID clusterId,
    LogPosition position,
    int shardCount,
    long term,
    int sequencerNodeId,
    int nextNodeId,
    List<Member> members,
    TermHistory history,
    ClusterVersion clusterVersion,
    List<RetentionSlot> slots) {
  public static final Codec<Membership> CODEC = new MembershipCodec();

  /** Sorts {@code members}, on which {@link #findMember} relies. */
  public Membership {
    members = members.stream().sorted(Comparator.comparingInt(Member::nodeId)).toList();
  }

  /** Creates the view of a log without earlier terms, at the first cluster version. */
  public Membership(
      UUID clusterId,
      LogPosition position,
      int shardCount,
      long term,
      int sequencerNodeId,
      int nextNodeId,
      List<Member> members) {
    this(
        clusterId,
        position,
        shardCount,
        term,
        sequencerNodeId,
        nextNodeId,
        members,
        TermHistory.EMPTY,
        ClusterVersion.FIRST,
        List.of());
  }

  public Membership withHistory(TermHistory value) {
    return new Membership(
        clusterId,
        position,
        shardCount,
        term,
        sequencerNodeId,
        nextNodeId,
        members,
        value,
        clusterVersion,
        slots);
  }

  public Membership withClusterVersion(ClusterVersion value) {
    return new Membership(
        clusterId,
        position,
        shardCount,
        term,
        sequencerNodeId,
        nextNodeId,
        members,
        history,
        value,
        slots);
  }

  public Optional<Member> findMember(int nodeId) {
    int lowIndex = 0;
    int highIndex = members.size() - 1;
    while (lowIndex <= highIndex) {
      int index = (lowIndex + highIndex) >>> 1;
      Member member = members.get(index);
      if (member.nodeId() == nodeId) {
        return Optional.of(member);
      } else if (member.nodeId() < nodeId) {
        lowIndex = index + 1;
      } else {
        highIndex = index - 1;
      }
    }
    return Optional.empty();
  }

  /** Returns whether {@code nodeId} was assigned and is no longer a member. */
  public boolean wasRemoved(int nodeId) {
    return nodeId > 0 && nodeId < nextNodeId && findMember(nodeId).isEmpty();
  }

  public boolean isNewerThan(Membership other) {
    return isNewer(term, position, other.term, other.position);
  }

  /** The term comes first, because recovery from a lost majority can lower the position. */
  public static boolean isNewer(
      long term, LogPosition position, long otherTerm, LogPosition otherPosition) {
    return term == otherTerm ? position.isAfter(otherPosition) : term > otherTerm;
  }

  /**
   * Returns whether the newer view {@code other} cannot be from the same history as a log that is
   * committed through {@code logEnd} and whose last view is this one. A forced recovery excuses any
   * difference, unless it was made without knowledge of a recovery in this log.
   */
  public boolean contradicts(Membership other, LogPosition logEnd) {
    return other.isNewerThan(this)
        && (!history.areRecoveriesKnownTo(other.history)
            || (Terms.getRecoveryCount(other.term) == Terms.getRecoveryCount(term)
                && (!other.position.isAfter(logEnd) || other.nextNodeId < nextNodeId)));
  }

  /** Returns the newer of two views of one cluster, with the later address of each member. */
  public Membership merge(Membership other) {
    return other.isNewerThan(this) ? other.withMoves(listMoves()) : withMoves(other.listMoves());
  }

  /** Returns the descriptors of the members that have changed their peer address. */
  public List<NodeDescriptor> listMoves() {
    return members.stream()
        .map(Member::descriptor)
        .filter(descriptor -> descriptor.moveCount() > 0)
        .toList();
  }

  /**
   * Replaces each member's descriptor by one in {@code moves} with the same disk ID and a higher
   * move count. Moved voters need each other's addresses before they can commit them. The release
   * stays, because only a registration checks it against {@code clusterVersion}.
   */
  public Membership withMoves(List<NodeDescriptor> moves) {
    if (moves.isEmpty()) {
      return this;
    }
    List<Member> movedMembers = members.stream().map(member -> applyMoves(member, moves)).toList();
    return new Membership(
        clusterId,
        position,
        shardCount,
        term,
        sequencerNodeId,
        nextNodeId,
        movedMembers,
        history,
        clusterVersion,
        slots);
  }

  private static Member applyMoves(Member member, List<NodeDescriptor> moves) {
    NodeDescriptor known = member.descriptor();
    return moves.stream()
        .filter(move -> move.diskId().equals(known.diskId()))
        .filter(move -> move.moveCount() > known.moveCount())
        .findFirst()
        .map(move -> move.withRelease(known.release()))
        .map(move -> member.withDescriptor(move).withLiveness(Member.Liveness.LIVE))
        .orElse(member);
  }
}
