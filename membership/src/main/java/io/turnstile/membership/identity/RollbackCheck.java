package io.turnstile.membership.identity;

import io.turnstile.log.LogPosition;
import io.turnstile.log.LogState;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.Voter;
import io.turnstile.membership.identity.DiscoveryProtocol.Description;
import io.turnstile.membership.identity.DiscoveryProtocol.NodeIdAssignment;
import io.turnstile.transport.Address;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps old images from starting a second history. The recovery gate polls the voters that the logs
 * name, so images of all those voters would pass it, although the cluster has since chosen others.
 * Only nodes that are named outside the directory can show that. See journal/old-voter-sets.md.
 *
 * @param view the newest known view
 * @param isDirectoryCurrent whether the machine's voter mark shows that {@code log} has not been
 *     rolled back
 * @param unreachedMark the position of a voter mark beyond the end of {@code log}
 */
record RollbackCheck(
    int nodeId,
    Membership view,
    LogState log,
    Optional<PeerList> peerList,
    boolean isDirectoryCurrent,
    Optional<LogPosition> unreachedMark) {
  /** Returns whether that many voters can all be in a minority of later ones. */
  private static boolean hasFewVoters(int voterCount) {
    return voterCount == 1 || voterCount == 2;
  }

  /**
   * Returns the addresses, other than seeds, that {@link #findWaitReason} can need an answer from.
   */
  Stream<Address> listAddressesToCall() {
    return Stream.concat(
        listPeersOfNewerList(), isUnprovenVoter() ? listMembersWithData() : Stream.empty());
  }

  boolean isOnlyVoter() {
    return listVoterNodeIds().equals(List.of(nodeId));
  }

  Optional<String> findWaitReason(DiscoveryResult discovered) {
    return findPossiblyNewerPeers(discovered)
        .or(() -> findMissingCommits(discovered))
        .or(() -> findRunningOriginal(discovered));
  }

  /**
   * Returns the wait reason if a start could lose commits that the mark proves, or that a member
   * may have. The log of the other of two voters counts only once it is known, because nothing
   * compares the mark after the start.
   */
  Optional<String> describeCommitLoss(DiscoveryResult discovered) {
    if (isUnprovenVoter() && unreachedMark.isEmpty() && canMemberHaveLaterCommits(discovered)) {
      return findPossiblyNewerPeers(discovered);
    }
    if (unreachedMark.isEmpty()
        || !isUnprovenVoter()
        || (listVoterNodeIds().size() > 1 && findMissingCommits(discovered).isEmpty())) {
      return Optional.empty();
    }
    return findPossiblyNewerPeers(discovered).or(() -> findMissingCommits(discovered));
  }

  /**
   * A member that has moved too is silent at its registered address, and reports no node ID before
   * its own confirmation. So each such process of this cluster stands for one missing member.
   */
  private boolean canMemberHaveLaterCommits(DiscoveryResult discovered) {
    Set<Integer> answeringNodeIds =
        discovered.listPeers().stream()
            .flatMap(peer -> peer.getAssignment().stream())
            .map(NodeIdAssignment::nodeId)
            .collect(Collectors.toSet());
    long missingCount =
        view.members().stream()
            .filter(this::isOtherMemberWithData)
            .filter(member -> !answeringNodeIds.contains(member.nodeId()))
            .count();
    // The view of an old image lacks the members that joined later.
    List<Address> memberAddresses = view.members().stream().map(Member::getPeerAddress).toList();
    Stream<Address> otherSeeds =
        discovered.getSeeds().stream().filter(seed -> !memberAddresses.contains(seed));
    missingCount += discovered.describePossibleMatches(otherSeeds, _ -> false).size();
    return hasNewerUnassignedPeer(discovered)
        || listUnassignedPeers(discovered).map(Description::processId).distinct().count()
            < missingCount;
  }

  private boolean hasNewerUnassignedPeer(DiscoveryResult discovered) {
    return listUnassignedPeers(discovered)
        .anyMatch(peer -> peer.committed().isAfter(getOwnPosition()));
  }

  private Stream<Description> listUnassignedPeers(DiscoveryResult discovered) {
    return discovered.listPeers().stream()
        .map(DiscoveryResult.Peer::description)
        .filter(peer -> peer.assignment().isEmpty())
        .filter(peer -> peer.clusterId().equals(Optional.of(view.clusterId())));
  }

  /**
   * No quorum keeps a copy of an only voter from committing beside its original. A process pings
   * only once it holds its ID, so pings with this ID are from another process.
   */
  private Optional<String> findRunningOriginal(DiscoveryResult discovered) {
    if (!isOnlyVoter()) {
      return Optional.empty();
    }
    for (DiscoveryResult.Peer peer : discovered.listPeers()) {
      if (peer.description().callingNodeIds().contains(nodeId)) {
        return Optional.of(
            "another process has just called the node at %s as nodeId=%d. If this data directory is a copy, stop the original, and start on its directory, which can have later commits"
                .formatted(peer.address(), nodeId));
      }
      if (isUnprovenVoter() && !peer.description().hasPingTimeoutElapsed()) {
        return Optional.of(
            "checking that no other process calls the node at %s as nodeId=%d"
                .formatted(peer.address(), nodeId));
      }
    }
    return Optional.empty();
  }

  /**
   * No crash leaves a mark beyond its log, and an only voter commits all that it has synced. Of two
   * voters, the other has every commit unless it is old too.
   */
  private Optional<String> findMissingCommits(DiscoveryResult discovered) {
    boolean hasSameVotersAsLog =
        Set.copyOf(listVoterNodeIds())
            .equals(log.voters().stream().map(Voter::nodeId).collect(Collectors.toSet()));
    return unreachedMark
        .filter(_ -> isUnprovenVoter() && hasSameVotersAsLog && !hasCurrentVoter(discovered))
        .filter(mark -> findRequiredPosition(discovered).isBefore(mark))
        .filter(
            mark -> listOtherVoters(discovered).allMatch(voter -> voter.logEnd().isBefore(mark)))
        .map(
            mark ->
                "this data directory may be an old image: its log ends at position="
                    + log.last().position()
                    + ", but this node had committed position="
                    + mark
                    + ". Start it on its newest directory, or name a node that has those commits in"
                    + " --join. To continue without them, run 'turnstile node confirm-move"
                    + " --endpoints HOST:HTTP_PORT'");
  }

  private Optional<String> findPossiblyNewerPeers(DiscoveryResult discovered) {
    Stream<Address> requiredAddresses =
        isUnprovenVoter() && !hasCurrentVoter(discovered)
            ? Stream.concat(listAddressesToCall(), discovered.getSeeds().stream())
            : listPeersOfNewerList();
    // A peer that holds its ID supplies its view and the required position instead.
    List<String> possiblyNewerPeers =
        discovered.describePossibleMatches(
            requiredAddresses,
            peer -> peer.assignment().isEmpty() && peer.committed().isAfter(getOwnPosition()));
    if (possiblyNewerPeers.isEmpty()
        && unreachedMark.isPresent()
        && isUnprovenVoter()
        && discovered.listPeers().stream().allMatch(peer -> peer.getAssignment().isEmpty())) {
      return Optional.of(
          "this data directory is an old image: its machine has committed beyond position="
              + log.last().position()
              + ". Start a later member, and name it in --join. To lose the later commits instead, run"
              + " 'turnstile node confirm-move --endpoints HOST:HTTP_PORT'"
              + (listVoterNodeIds().size() > 1 ? "; those in the other voter's log are kept" : ""));
    }
    return possiblyNewerPeers.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "this data directory may be an old image, and these nodes may have later commits: "
                + String.join("; ", possiblyNewerPeers)
                + ". Start those nodes, and confirm their moves first, if any. "
                + describeConfirmation(discovered));
  }

  private String describeConfirmation(DiscoveryResult discovered) {
    String command = "'turnstile node confirm-move --endpoints HOST:HTTP_PORT'";
    return unreachedMark
        .map(
            mark ->
                "The directory's log ends at position=%s, but this node had committed position=%s. To continue without those commits, run %s"
                    .formatted(log.last().position(), mark, command))
        .orElse(
            hasNewerUnassignedPeer(discovered)
                ? "One of them has commits that this directory lacks. To continue without those commits, run "
                    + command
                : "If the directory has not been restored from an image or damaged, run "
                    + command
                    + "; that loses nothing");
  }

  /**
   * Returns the position that the voters' logs must reach, even if the peer that has committed it
   * stops.
   */
  LogPosition findRequiredPosition(DiscoveryResult discovered) {
    return discovered.listPeers().stream()
        .filter(peer -> isUnprovenVoter() && peer.getAssignment().isPresent())
        .map(peer -> peer.description().committed())
        .filter(committed -> committed.isAfter(getOwnPosition()))
        .map(HistoryPosition::position)
        .max(Comparator.naturalOrder())
        .orElse(LogPosition.ZERO);
  }

  private HistoryPosition getOwnPosition() {
    return HistoryPosition.of(view).advanceTo(log.lastTerm(), log.last().position());
  }

  private Stream<Address> listPeersOfNewerList() {
    return peerList
        .filter(_ -> listVoterNodeIds().contains(nodeId))
        .filter(list -> list.viewPosition().isAfter(getOwnPosition().position()))
        .stream()
        .flatMap(list -> list.addresses().stream());
  }

  private Stream<Address> listMembersWithData() {
    return view.members().stream().filter(this::isOtherMemberWithData).map(Member::getPeerAddress);
  }

  private boolean isOtherMemberWithData(Member member) {
    return member.nodeId() != nodeId && member.servingSince().isPresent() && !member.isDisplaced();
  }

  private boolean isUnprovenVoter() {
    List<Integer> voterNodeIds = listVoterNodeIds();
    return !isDirectoryCurrent
        && hasFewVoters(voterNodeIds.size())
        && voterNodeIds.contains(nodeId);
  }

  /** Two voters commit nothing without each other. */
  private boolean hasCurrentVoter(DiscoveryResult discovered) {
    return listOtherVoters(discovered).anyMatch(NodeIdAssignment::isDirectoryCurrent);
  }

  private Stream<NodeIdAssignment> listOtherVoters(DiscoveryResult discovered) {
    return discovered.listPeers().stream()
        .flatMap(peer -> peer.getAssignment().stream())
        .filter(assignment -> listVoterNodeIds().contains(assignment.nodeId()));
  }

  /** The log's voters count, because a view lists a change of voters only after its commit. */
  private List<Integer> listVoterNodeIds() {
    return log.voters().isEmpty()
            || view.term() > log.lastTerm()
            || view.position().isAfter(log.last().position())
        ? view.members().stream().filter(Member::isVoter).map(Member::nodeId).toList()
        : log.voters().stream().map(Voter::nodeId).toList();
  }
}
