package io.turnstile.membership.identity;

import io.turnstile.log.LogPosition;
import io.turnstile.log.LogState;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.TermHistory;
import io.turnstile.membership.identity.DiscoveryProtocol.Candidacy;
import io.turnstile.membership.identity.DiscoveryProtocol.Description;
import io.turnstile.membership.identity.DiscoveryProtocol.NodeIdAssignment;
import io.turnstile.membership.identity.DiscoveryResult.Peer;
import io.turnstile.membership.identity.DiscoveryResult.Result;
import io.turnstile.membership.identity.Identity.Location;
import io.turnstile.membership.identity.Identity.Removal;
import io.turnstile.transport.Address;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The rules of a start, as a function of the data directory and of a {@link DiscoveryResult}. It is
 * applied after each answer, so every rule that needs a pending answer gives {@link Decision.Wait}.
 *
 * <p>A node ID belongs to the process at the ID's registered address. At any other address, a
 * directory keeps its ID only if it is the same directory and not a copy, by its fingerprint or on
 * the operator's word. See journal/node-identity.md.
 *
 * @param peerList as read from {@code machine} at the start
 * @param knownView the stored view, merged with those of earlier rounds
 * @param callingClusterId a cluster that has lately called this address as one of its members
 * @param hasPingTimeoutElapsed whether such a cluster would have called by now
 */
record StartPolicy(
    Address ownAddress,
    Machine machine,
    Optional<PeerList> peerList,
    boolean shouldBootstrap,
    Optional<Identity> identity,
    Optional<Membership> knownView,
    LocalLog log,
    boolean isMoveConfirmed,
    Optional<UUID> callingClusterId,
    boolean hasPingTimeoutElapsed) {
  /**
   * The directory's change log.
   *
   * @param isCurrent whether it is known to have everything that the node has acknowledged
   * @param unreachedMark the position of the machine's voter mark, if it is beyond the log's end
   * @param contradictsView whether a peer's view is from another history
   */
  record LocalLog(
      LogState state,
      boolean isCurrent,
      Optional<LogPosition> unreachedMark,
      Predicate<Membership> contradictsView,
      TermHistory history) {}

  static final String AWAITING_PING = "a cluster may yet call this address as one of its members";

  /** Returns whether this process would create a cluster if its seeds had none. */
  boolean isCandidate() {
    return identity.map(Identity::isBootstrapping).orElse(shouldBootstrap && knownView.isEmpty());
  }

  /**
   * Returns the addresses to call besides the seeds: this node's own; and the voters, as witnesses,
   * or else the address at which another process may hold the stored node ID; and those that must
   * answer before this node acts alone.
   */
  Stream<Address> listAddressesToCall() {
    Stream<Address> others =
        identity
            .filter(stored -> stored.nodeId() != 0)
            .flatMap(stored -> findRegistration(stored, knownView))
            .stream()
            .map(Location::peerAddress)
            .flatMap(
                registered ->
                    registered.equals(ownAddress)
                        ? knownView.stream()
                            .flatMap(StartPolicy::listVoters)
                            .map(Member::getPeerAddress)
                        : Stream.of(registered));
    Stream<Address> requiredPeers =
        isCandidate() || identity.isEmpty()
            ? findFormerCluster().stream().flatMap(list -> list.addresses().stream())
            : knownView.stream().flatMap(view -> createRollbackCheck(view).listAddressesToCall());
    Stream<Address> possibleSurvivors =
        knownView.stream()
            .filter(_ -> log.history().hasRecovery())
            .flatMap(view -> view.members().stream())
            .filter(member -> !member.isDisplaced())
            .map(Member::getPeerAddress);
    return Stream.of(Stream.of(ownAddress), others, requiredPeers, possibleSurvivors)
        .flatMap(Function.identity());
  }

  /** Returns the newest view of this directory's cluster, or of the first seed's if it has none. */
  Optional<Membership> findNewestView(DiscoveryResult discovered) {
    List<Peer> peers = identity.isPresent() ? discovered.listPeers() : discovered.listSeedPeers();
    List<Membership> views =
        Stream.concat(knownView.stream(), listAssignments(peers).map(NodeIdAssignment::view))
            .toList();
    Optional<UUID> clusterId =
        identity
            .map(Identity::clusterId)
            .or(() -> views.stream().map(Membership::clusterId).findFirst());
    return views.stream()
        .filter(view -> clusterId.equals(Optional.of(view.clusterId())))
        .filter(log.contradictsView().negate())
        .reduce(Membership::merge);
  }

  Decision decideStart(DiscoveryResult discovered) {
    if (identity.filter(stored -> stored.removal() == Removal.REMOVED).isPresent()) {
      return new Decision.ExitRemoved();
    }
    Optional<Membership> view = findNewestView(discovered);
    return checkSeedCluster(discovered, view)
        .or(() -> checkRecoveries(discovered))
        .or(() -> AddressCheck.findAddressConflict(discovered, ownAddress, isOnlyVoter(view)))
        .orElseGet(
            () ->
                identity
                    .filter(stored -> stored.nodeId() != 0)
                    .map(stored -> decideForNodeId(discovered, stored, view))
                    .orElseGet(() -> decideWithoutNodeId(discovered, view)));
  }

  /**
   * Only a seed can end this check, so that a stored member cannot hide seeds of another cluster.
   */
  private Optional<Decision> checkSeedCluster(
      DiscoveryResult discovered, Optional<Membership> view) {
    Optional<UUID> clusterId =
        identity.map(Identity::clusterId).or(() -> view.map(Membership::clusterId));
    if (clusterId.isEmpty() || hasSeedOfCluster(discovered, clusterId.get())) {
      return Optional.empty();
    }
    if (!discovered.areSeedsComplete()) {
      return Optional.of(new Decision.Wait(discovered.describeSeeds()));
    }
    boolean hasForeignSeed =
        discovered.listSeedResults().stream().anyMatch(Result.OtherCluster.class::isInstance)
            || listAssignments(discovered.listSeedPeers()).findAny().isPresent();
    return hasForeignSeed
        ? Optional.of(
            new Decision.Refuse(
                "the data directory has clusterId="
                    + clusterId.get()
                    + ", does not belong to the cluster of the --join addresses, and is left unchanged: "
                    + discovered.describeSeeds()))
        : Optional.empty();
  }

  /**
   * Two forced recoveries that were made without knowledge of each other cannot be ordered. The
   * history that runs continues, and a node of the other one keeps its data and stops.
   */
  private Optional<Decision> checkRecoveries(DiscoveryResult discovered) {
    TermHistory own = log.history();
    if (!own.hasRecovery()
        || listAssignments(discovered.listPeers())
            .anyMatch(assignment -> own.areRecoveriesKnownTo(assignment.view().history()))) {
      return Optional.empty();
    }
    if (!discovered.isComplete()) {
      return Optional.of(new Decision.Wait("checking that no member continues another recovery"));
    }
    return discovered.listPeers().stream()
        .filter(
            peer ->
                peer.getAssignment()
                    .filter(assignment -> own.conflictsWith(assignment.view().history()))
                    .isPresent())
        .findFirst()
        .map(
            peer ->
                new Decision.RefuseOtherRecovery(
                    "it continues one 'turnstile recover', and the node at "
                        + peer.address()
                        + " another"));
  }

  private Decision decideWithoutNodeId(DiscoveryResult discovered, Optional<Membership> view) {
    if (view.isPresent() && isNamedByJoin(discovered, view.get())) {
      return new Decision.Join(view.get());
    }
    if (!isCandidate()) {
      return new Decision.Wait(
          "no --join address reports a cluster yet: " + discovered.describeSeeds());
    }
    return findReasonNotToCreate(discovered)
        .<Decision>map(Decision.Wait::new)
        .orElseGet(Decision.CreateCluster::new);
  }

  private Optional<String> findReasonNotToCreate(DiscoveryResult discovered) {
    // A directory that has a cluster ID can be a copy of one that has created the cluster. Only
    // --bootstrap says that this start is the first, so that seeds which are down are empty.
    boolean isEmpty = identity.isEmpty();
    if (!discovered.isComplete()
        || ((isEmpty || !shouldBootstrap)
            && !discovered.listSeedResults().stream()
                .allMatch(Result.Answered.class::isInstance))) {
      return Optional.of(
          (isEmpty
                  ? "--bootstrap"
                  : "without --bootstrap, a directory that is to create its cluster")
              + " waits until every --join address answers: "
              + discovered.describeSeeds());
    }
    for (Peer seed : discovered.listSeedPeers()) {
      if (mustDeferTo(discovered, seed.description())) {
        return Optional.of(
            "waiting for --join " + seed.address() + " to create or resume the cluster");
      }
    }
    return describeFormerCluster(discovered)
        .or(
            () ->
                discovered.listSeedPeers().stream()
                    .filter(_ -> isEmpty)
                    .flatMap(
                        seed ->
                            seed.description().formerCluster().stream()
                                .map(
                                    reason ->
                                        "--join " + seed.address() + " reports that " + reason))
                    .findFirst())
        .or(() -> isEmpty ? describeUnnamedCandidate(discovered) : Optional.empty())
        .map(reason -> "--bootstrap creates no cluster, because " + reason);
  }

  /**
   * Candidates defer only to their seeds, so two that no seed names would not find each other. Nor
   * would a seed ever join their clusters.
   */
  private Optional<String> describeUnnamedCandidate(DiscoveryResult discovered) {
    return discovered.hasNoOtherSeed() || discovered.isNamedAsSeed()
        ? Optional.empty()
        : Optional.of(
            "neither this node's --join nor that of a node in it names this node, "
                + ownAddress
                + ", before every other node with --bootstrap. Give --bootstrap to a node that --join names, or add this node to --join on all nodes");
  }

  /**
   * Returns why a cluster may still have a member at this address. That also stops the candidates
   * that have this process as a seed.
   */
  Optional<String> describeFormerCluster(DiscoveryResult discovered) {
    if (identity.isEmpty() && callingClusterId.isPresent()) {
      return Optional.of(
          "clusterId="
              + callingClusterId.get()
              + " has a member at this address, "
              + ownAddress
              + ". To rejoin that cluster, restart with --join naming its nodes. To create another,"
              + " use another address, or remove that member with 'turnstile node remove'");
    }
    return identity.isEmpty() && !hasPingTimeoutElapsed
        ? Optional.of(AWAITING_PING)
        : findFormerCluster().flatMap(list -> checkClusterHasEnded(discovered, list));
  }

  /** Returns the machine's list, unless the directory has been prepared for another cluster. */
  private Optional<PeerList> findFormerCluster() {
    return peerList.filter(
        list -> identity.map(stored -> stored.clusterId().equals(list.clusterId())).orElse(true));
  }

  private Optional<String> checkClusterHasEnded(DiscoveryResult discovered, PeerList list) {
    List<String> possibleMembers =
        discovered.describePossibleMatches(
            list.addresses().stream(),
            peer -> peer.clusterId().equals(Optional.of(list.clusterId())));
    return possibleMembers.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "this --data-dir belonged to clusterId="
                + list.clusterId()
                + ", which may still exist: "
                + String.join("; ", possibleMembers)
                + ". To rejoin that cluster, restart with --join naming its nodes. If it has ended,"
                + " delete "
                + machine.describePeerListFile()
                + " and restart");
  }

  /**
   * A directory with a cluster ID precedes an empty one. Among equals, a candidate defers to every
   * candidate among its seeds, unless that one also has it as a seed and has the higher address. So
   * of two candidates of which one names the other, one always defers.
   */
  private boolean mustDeferTo(DiscoveryResult discovered, Description seed) {
    boolean hasSeedClusterId = seed.clusterId().isPresent();
    if (hasSeedClusterId != identity.isPresent() || seed.candidacy().isEmpty()) {
      return hasSeedClusterId;
    }
    Candidacy other = seed.candidacy().get();
    return !other.seedProcessIds().contains(discovered.getProcessId())
        || other.peerAddress().toString().compareTo(ownAddress.toString()) <= 0;
  }

  private Decision decideForNodeId(
      DiscoveryResult discovered, Identity stored, Optional<Membership> newestView) {
    Optional<Location> registration = findRegistration(stored, newestView);
    if (newestView.isPresent() && isRemoved(stored, newestView.get())) {
      return decideForRemovedNode(discovered, stored, newestView.get());
    }
    if (newestView.isEmpty() || registration.isEmpty()) {
      return new Decision.Wait(
          "no membership view lists nodeId=" + stored.nodeId() + ": " + discovered.describeSeeds());
    }
    // A node that was stopped before its removal has no view that shows it.
    if (stored.removal() == Removal.REJOIN_REQUESTED && !isMoveConfirmed) {
      String request =
          "'turnstile node rejoin' has released nodeId="
              + stored.nodeId()
              + " ('turnstile node confirm-move' keeps it, if it was never removed); ";
      return isNamedByJoin(discovered, newestView.get())
          ? new Decision.BecomeReplica(newestView.get(), request + "registering as a new replica")
          : new Decision.Wait(
              request + "no --join address reports the cluster yet: " + discovered.describeSeeds());
    }
    return registration.get().peerAddress().equals(ownAddress)
        ? decideToResume(discovered, newestView.get(), registration.get().moveCount())
        : decideForOtherAddress(discovered, stored, newestView.get(), registration.get());
  }

  private Decision decideToResume(DiscoveryResult discovered, Membership view, int moveCount) {
    RollbackCheck check = createRollbackCheck(view);
    return check
        .findWaitReason(discovered)
        .or(() -> check.isOnlyVoter() ? findPossibleOriginal(view) : Optional.empty())
        .filter(_ -> !isMoveConfirmed)
        .<Decision>map(Decision.Wait::new)
        .orElseGet(
            () -> new Decision.Resume(view, moveCount, check.findRequiredPosition(discovered)));
  }

  /**
   * An only voter commits without asking anyone, so its copy must not resume beside an original
   * that is merely cut off. Where nothing identifies the hardware, each reboot looks like a copy;
   * only a node without other members is spared that wait.
   */
  private Optional<String> findPossibleOriginal(Membership view) {
    MachineId.Comparison comparison = compareMachine();
    if (comparison == MachineId.Comparison.SAME
        || (comparison == MachineId.Comparison.UNKNOWN && view.members().size() == 1)) {
      return Optional.empty();
    }
    return Optional.of(
        "nodeId=%d is the only voter, and %s, where it may still be committing. Once no other copy of this data directory runs, and if this is the latest one, run 'turnstile node confirm-move --endpoints HOST:HTTP_PORT'"
            .formatted(
                identity.orElseThrow().nodeId(),
                comparison == MachineId.Comparison.DIFFERENT
                    ? "last ran on another machine"
                    : "may have last run on another machine"));
  }

  /** Compares this machine with the one on which the directory last ran. */
  private MachineId.Comparison compareMachine() {
    return identity
        .flatMap(Identity::location)
        .map(last -> last.machineId().compareWith(machine.getMachineId()))
        .orElse(MachineId.Comparison.UNKNOWN);
  }

  /**
   * See {@link RollbackCheck#describeCommitLoss}. Without a move or a mark, a confirmation can only
   * refer to the wait for other members, so it needs no report.
   */
  Optional<String> describeCommitLoss(DiscoveryResult discovered) {
    boolean hasMoved =
        identity
                .flatMap(Identity::location)
                .filter(last -> !last.peerAddress().equals(ownAddress))
                .isPresent()
            || compareMachine() == MachineId.Comparison.DIFFERENT;
    return identity
        .filter(stored -> stored.nodeId() != 0 && (hasMoved || log.unreachedMark().isPresent()))
        .flatMap(_ -> findNewestView(discovered))
        .flatMap(view -> createRollbackCheck(view).describeCommitLoss(discovered));
  }

  private RollbackCheck createRollbackCheck(Membership view) {
    return new RollbackCheck(
        identity.orElseThrow().nodeId(),
        view,
        log.state(),
        findFormerCluster(),
        log.isCurrent(),
        log.unreachedMark());
  }

  /**
   * A supervisor's restart does not undo a removal; a copy made while the node was a member joins.
   */
  private Decision decideForRemovedNode(
      DiscoveryResult discovered, Identity stored, Membership view) {
    boolean isCopy =
        stored
            .location()
            .filter(last -> !last.peerAddress().equals(ownAddress) && !isSameDirectory(last))
            .isPresent();
    if (!isCopy && stored.removal() != Removal.REJOIN_REQUESTED) {
      return new Decision.ExitRemoved();
    }
    return decideForCopy(
        discovered, view, "this data directory is from the removed nodeId=" + stored.nodeId());
  }

  private Decision decideForOtherAddress(
      DiscoveryResult discovered, Identity stored, Membership view, Location registration) {
    for (Peer peer : discovered.listPeers()) {
      if (peer.getAssignment()
          .filter(assignment -> assignment.nodeId() == stored.nodeId())
          .isPresent()) {
        return decideForCopy(
            discovered,
            view,
            "this data directory is a copy of nodeId="
                + stored.nodeId()
                + ", which is running at "
                + peer.address());
      }
    }
    Address previousAddress = registration.peerAddress();
    String move =
        "nodeId=" + stored.nodeId() + " last ran at " + previousAddress + ", not at " + ownAddress;
    // A clone of the machine's memory has the fingerprint too, but not the previous address. A node
    // that knows of no other can displace none.
    boolean isCloneExcluded =
        machine.hasAddress(previousAddress)
            || (view.members().size() == 1 && discovered.hasNoOtherSeed());
    boolean isMove =
        isMoveConfirmed
            || stored
                .location()
                .filter(
                    last ->
                        last.peerAddress().equals(previousAddress)
                            && isSameDirectory(last)
                            && isCloneExcluded)
                .isPresent();
    if (!isMove) {
      String advice =
          "has moved, run 'turnstile node confirm-move --endpoints HOST:HTTP_PORT,...' on all moved nodes"
              + log.unreachedMark()
                  .map(
                      mark ->
                          ". The directory's log ends at position=%s, but this node had committed position=%s; that command can lose the later commits"
                              .formatted(log.state().last().position(), mark))
                  .orElse("; that loses nothing, unless the directory is an old image or damaged");
      return isNamedByJoin(discovered, view)
          ? new Decision.BecomeReplica(
              view,
              move
                  + "; registering as a new replica. If no sequencer answers and this node "
                  + advice)
          : new Decision.Wait(
              move
                  + ", so this data directory has moved or is a copy. A copy becomes a new replica once --join reaches the running cluster. If it "
                  + advice);
    }
    if (!discovered.isComplete()
        || discovered.getResult(previousAddress) instanceof Result.Pending) {
      return new Decision.Wait(move + "; checking that it no longer answers there");
    }
    return isOnlyVoter(Optional.of(view)) || hasSeedOfCluster(discovered, view.clusterId())
        ? decideToResume(discovered, view, registration.moveCount() + 1)
        : new Decision.Wait(
            move + "; --join must name another node of its cluster: " + discovered.describeSeeds());
  }

  private static Decision decideForCopy(
      DiscoveryResult discovered, Membership view, String description) {
    if (isNamedByJoin(discovered, view)) {
      return new Decision.BecomeReplica(view, description + "; registering as a new replica");
    }
    String reason =
        description
            + ". To make it a new replica, name running members in --join (now: "
            + discovered.describeSeeds()
            + "). For a separate cluster with the same data, use 'turnstile backup' and 'turnstile restore --new-cluster'";
    return discovered.hasNoOtherSeed() ? new Decision.Refuse(reason) : new Decision.Wait(reason);
  }

  /** Returns the node's latest address: the view's, or that of a move that has not committed. */
  private static Optional<Location> findRegistration(Identity stored, Optional<Membership> view) {
    return view.flatMap(known -> known.findMember(stored.nodeId()))
        .map(Member::descriptor)
        .filter(descriptor -> descriptor.moveCount() >= stored.getMoveCount())
        .map(
            descriptor ->
                new Location(
                    descriptor.peerAddress(),
                    descriptor.moveCount(),
                    Optional.empty(),
                    MachineId.UNKNOWN))
        .or(stored::location);
  }

  /** After a forced recovery, a node ID from the discarded log can belong to another disk. */
  private static boolean isRemoved(Identity stored, Membership view) {
    return view.wasRemoved(stored.nodeId())
        || view.findMember(stored.nodeId())
            .filter(member -> !member.descriptor().diskId().equals(stored.diskId()))
            .isPresent();
  }

  private boolean isSameDirectory(Location last) {
    return last.directoryFingerprint().isPresent()
        && last.directoryFingerprint().equals(machine.getDirectoryFingerprint());
  }

  private boolean isOnlyVoter(Optional<Membership> view) {
    List<Integer> voterNodeIds =
        view.stream().flatMap(StartPolicy::listVoters).map(Member::nodeId).toList();
    return identity.filter(stored -> voterNodeIds.equals(List.of(stored.nodeId()))).isPresent();
  }

  private static boolean isNamedByJoin(DiscoveryResult discovered, Membership view) {
    return listAssignments(discovered.listSeedPeers())
        .anyMatch(assignment -> assignment.view().clusterId().equals(view.clusterId()));
  }

  private static boolean hasSeedOfCluster(DiscoveryResult discovered, UUID clusterId) {
    return discovered.listSeedPeers().stream()
        .anyMatch(seed -> seed.description().clusterId().equals(Optional.of(clusterId)));
  }

  private static Stream<NodeIdAssignment> listAssignments(List<Peer> peers) {
    return peers.stream().flatMap(peer -> peer.getAssignment().stream());
  }

  private static Stream<Member> listVoters(Membership view) {
    return view.members().stream().filter(Member::isVoter);
  }
}
