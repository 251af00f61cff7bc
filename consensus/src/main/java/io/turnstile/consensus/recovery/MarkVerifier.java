package io.turnstile.consensus.recovery;

import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.MarkRequest;
import io.turnstile.consensus.core.ConsensusProtocol.MarkResponse;
import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.consensus.core.Quorums;
import io.turnstile.consensus.core.RaftNode;
import io.turnstile.consensus.core.VoterMark;
import io.turnstile.log.LogState;
import io.turnstile.log.Membership;
import io.turnstile.log.Terms;
import io.turnstile.log.Voter;
import io.turnstile.replication.MembershipView;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the recovery gate of a restarted voter whose log reaches its {@link VoterMark}, once the
 * peers have confirmed that the mark is that of the node's last run.
 *
 * <p>An exact mark covers every run on this machine, so a majority only has to know of no later
 * start elsewhere, and of no forced recovery. The copy that a clean stop leaves in the data
 * directory also needs the claim of its token from every witness.
 *
 * <p>A stopped voter cannot know of a forced recovery, so one accepting voter must have opened its
 * own gate. Each chain of such acceptances begins at a poll, a fence or the bootstrap, and has no
 * instant without a running voter. Voters that were all stopped at once therefore need a poll.
 */
public final class MarkVerifier {
  private static final Logger logger = LoggerFactory.getLogger(MarkVerifier.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  /** How long a silent peer, whose answer is not required, has to reject the mark. */
  private static final Duration REJECTION_TIMEOUT = Duration.ofMillis(500);

  private final RaftNode node;
  private final MembershipView membershipView;
  private final VoterMark mark;
  private final boolean isExact;
  private final long claimantId;
  private final List<Integer> witnessNodeIds;
  private final Set<Integer> acceptingNodeIds = new HashSet<>();
  private final Set<Integer> pendingNodeIds = new HashSet<>();

  /** The subset of {@link #acceptingNodeIds} with {@link MarkResponse#hasGateOpened}. */
  private final Set<Integer> openGateNodeIds = new HashSet<>();

  /** Whether a peer has rejected the mark, or the gate has opened, which outdates the mark. */
  private boolean isFinished;

  /** The tick of the first requests, or -1. */
  private long firstRequestTick = -1;

  private long lastRequestTick;

  /** Unless it {@code isExact}, {@code mark} is from a clean stop. */
  public MarkVerifier(
      RaftNode node, MembershipView membershipView, VoterMark mark, boolean isExact) {
    this.node = node;
    this.membershipView = membershipView;
    this.mark = mark;
    this.isExact = isExact;
    claimantId = node.getIo().getRandomLong(Long.MAX_VALUE);
    witnessNodeIds = mark.stop().map(VoterMark.Stop::witnessNodeIds).orElse(List.of());
  }

  /** Answers another node's request. {@code view} is this node's membership view. */
  public static MarkResponse handleRequest(
      RaftNode node, Optional<Membership> view, MarkRequest request) {
    if (view.filter(known -> hasLaterRun(known, request)).isPresent()) {
      return new MarkResponse(/* isAccepted= */ false, /* hasGateOpened= */ false);
    }
    // A forced recovery opens the survivor's gate and raises its term before it changes the view.
    boolean hasGateOpened =
        node.hasGateOpened()
            && Terms.getRecoveryCount(node.getTerm())
                == Terms.getRecoveryCount(request.lastKnownEntry().term());
    if (request.claim().isEmpty()) {
      node.getStopTokens().revokeToken(request.nodeId());
      return new MarkResponse(/* isAccepted= */ true, hasGateOpened);
    }
    var _ = node.checkLog();
    MarkRequest.Claim claim = request.claim().get();
    return new MarkResponse(
        node.getStopTokens()
            .claimToken(request.nodeId(), claim.token(), node.getTerm(), claim.claimantId()),
        hasGateOpened);
  }

  public void onTick() {
    isFinished |= node.hasGateOpened();
    if (isFinished) {
      return;
    }
    LogState log = node.checkLog();
    // An only voter's poll needs no other voter, and compares its log with the replicas'.
    if (log.voters().size() < 2 || !mark.isReachedBy(log)) {
      return;
    }
    if (hasRequiredAnswers(log.voters())
        && hasOpenGateAcceptance(log.voters())
        && (pendingNodeIds.isEmpty() || node.hasElapsed(firstRequestTick, REJECTION_TIMEOUT))) {
      node.getGate().openAtPolledEntry(mark.floor());
      logger.info("Recovery gate opened by mark={} with isExact={}", mark, isExact);
    } else if (firstRequestTick < 0 || node.hasElapsed(lastRequestTick, RETRY_INTERVAL)) {
      sendRequests(log.voters());
    }
  }

  /** Returns why the mark does not open the gate, if that is not the silence of a peer. */
  public Optional<String> findObstacle() {
    if (node.hasGateOpened()) {
      return Optional.empty();
    }
    return mark.findMissingPosition(node.checkLog())
        .map(
            position ->
                "this disk is old or damaged, because this node had stored position=" + position)
        .or(
            () ->
                Optional.of("a peer cannot exclude that this node has run since its voter mark")
                    .filter(_ -> isFinished))
        .or(
            () ->
                Optional.of("no voter with an open gate has accepted this node's voter mark")
                    .filter(_ -> lacksOnlyOpenGate(node.checkLog().voters())));
  }

  private boolean lacksOnlyOpenGate(List<Voter> voters) {
    return hasRequiredAnswers(voters) && !hasOpenGateAcceptance(voters);
  }

  private boolean hasOpenGateAcceptance(List<Voter> voters) {
    return Quorums.getNodeIds(voters).stream().anyMatch(openGateNodeIds::contains);
  }

  private static boolean hasLaterRun(Membership view, MarkRequest request) {
    long viewHistory = Terms.getRecoveryCount(view.term());
    long markHistory = Terms.getRecoveryCount(request.lastKnownEntry().term());
    return viewHistory == markHistory
        ? view.findMember(request.nodeId())
            .filter(member -> member.incarnation().isAfter(request.lastKnownEntry().position()))
            .isPresent()
        : viewHistory > markHistory;
  }

  private boolean hasRequiredAnswers(List<Voter> voters) {
    if (!Quorums.hasMajority(voters, acceptingNodeIds::contains)) {
      return false;
    }
    if (!isExact) {
      return acceptingNodeIds.containsAll(witnessNodeIds);
    }
    // A claim needs every witness, so one revocation invalidates all images of the clean stop.
    return witnessNodeIds.isEmpty() || witnessNodeIds.stream().anyMatch(acceptingNodeIds::contains);
  }

  /** Asks the replicas too, because any of them can be the survivor of a forced recovery. */
  private void sendRequests(List<Voter> voters) {
    lastRequestTick = node.getTick();
    if (firstRequestTick < 0) {
      firstRequestTick = lastRequestTick;
    }
    Map<Integer, Voter> peers = new TreeMap<>();
    voters.forEach(voter -> peers.put(voter.nodeId(), voter));
    membershipView
        .getMembership()
        .ifPresent(
            view -> view.members().forEach(peer -> peers.put(peer.nodeId(), Voter.of(peer))));
    for (Voter peer : peers.values()) {
      // A voter that has accepted behind a closed gate can have opened it since.
      boolean isAnswerNeeded =
          !acceptingNodeIds.contains(peer.nodeId())
              || (Quorums.contains(voters, peer.nodeId()) && !hasOpenGateAcceptance(voters));
      if (isAnswerNeeded && pendingNodeIds.add(peer.nodeId())) {
        sendRequest(peer);
      }
    }
  }

  private void sendRequest(Voter peer) {
    int peerNodeId = peer.nodeId();
    Optional<MarkRequest.Claim> claim =
        mark.stop()
            .filter(_ -> !isExact && witnessNodeIds.contains(peerNodeId))
            .map(stop -> new MarkRequest.Claim(stop.token(), claimantId));
    node.getIo()
        .send(
            peer,
            ConsensusProtocol.VERIFY_MARK,
            new MarkRequest(peerNodeId, node.getNodeId(), mark.getLastKnownEntry(), claim),
            ConsensusTuning.RPC,
            response -> {
              pendingNodeIds.remove(peerNodeId);
              if (response.isAccepted()) {
                acceptingNodeIds.add(peerNodeId);
                if (response.hasGateOpened()) {
                  openGateNodeIds.add(peerNodeId);
                }
              } else if (!isFinished) {
                isFinished = true;
                logger.info("nodeId={} cannot exclude a run after mark={}", peerNodeId, mark);
              }
            },
            _ -> pendingNodeIds.remove(peerNodeId));
  }
}
