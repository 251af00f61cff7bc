package io.turnstile.consensus.recovery;

import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.PollRequest;
import io.turnstile.consensus.core.ConsensusProtocol.PollResponse;
import io.turnstile.consensus.core.ConsensusProtocol.RaftState;
import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.consensus.core.EntryId;
import io.turnstile.consensus.core.Quorums;
import io.turnstile.consensus.core.RaftIo;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.log.Voter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The responses to one poll.
 *
 * @param voters the configuration of the most advanced log, because the poller's own can be old
 * @param previousVoters the configuration before it, unless a holder of that log knows the change
 *     to be committed. A later leader can have committed with these voters instead
 * @param states the responses of the voters of both, by node ID
 * @param hasUnrestrictedMajority whether some responder can be elected without the opening of a
 *     gate
 * @param committedPosition the highest position that any responder knows to be committed
 * @param committedEntry the latest entry that ends a responder's log and is known to be committed
 */
record PollResult(
    List<Voter> voters,
    List<Voter> previousVoters,
    Map<Integer, RaftState> states,
    boolean hasUnrestrictedMajority,
    LogPosition committedPosition,
    Optional<EntryId> committedEntry) {
  /** Polls all members without raising a term. Completes on the core's thread. */
  static CompletableFuture<List<PollResponse>> pollMembers(RaftIo io, Membership view) {
    var responses = new CompletableFuture<List<PollResponse>>();
    pollPeers(
        io,
        view.members().stream().map(Voter::of).toList(),
        0,
        _ -> ConsensusTuning.RPC,
        responses::complete);
    return responses;
  }

  /** Polls {@code peers}, at least one, and passes on the responses that arrive in time. */
  static void pollPeers(
      RaftIo io,
      Collection<Voter> peers,
      long minimumTerm,
      IntFunction<Duration> getTimeout,
      Consumer<List<PollResponse>> onResult) {
    List<Optional<PollResponse>> outcomes = new ArrayList<>();
    int peerCount = peers.size();
    Consumer<Optional<PollResponse>> addOutcome =
        outcome -> {
          outcomes.add(outcome);
          if (outcomes.size() == peerCount) {
            onResult.accept(
                outcomes.stream()
                    .flatMap(Optional::stream)
                    .sorted(Comparator.comparingInt(PollResponse::nodeId))
                    .toList());
          }
        };
    for (Voter peer : peers) {
      io.send(
          peer,
          ConsensusProtocol.POLL,
          new PollRequest(peer.nodeId(), minimumTerm),
          getTimeout.apply(peer.nodeId()),
          response -> addOutcome.accept(Optional.of(response)),
          _ -> addOutcome.accept(Optional.empty()));
    }
  }

  /** Returns empty if no responder knows a configuration. */
  static Optional<PollResult> summarize(List<PollResponse> responses) {
    Map<Integer, RaftState> states = new TreeMap<>();
    responses.forEach(
        response -> response.state().ifPresent(state -> states.put(response.nodeId(), state)));
    Optional<RaftState> mostAdvanced =
        states.values().stream()
            .filter(state -> !state.voters().isEmpty())
            .max(
                Comparator.comparing(RaftState::lastEntry)
                    .thenComparing(state -> state.previousVoters().isEmpty()));
    if (mostAdvanced.isEmpty()) {
      return Optional.empty();
    }
    List<Voter> voters = mostAdvanced.get().voters();
    List<Voter> previousVoters = mostAdvanced.get().previousVoters();
    boolean hasUnrestrictedMajority =
        states.keySet().stream().anyMatch(nodeId -> canWin(nodeId, states));
    Optional<EntryId> committedEntry =
        states.values().stream()
            .filter(state -> state.committedPosition().equals(state.lastEntry().position()))
            .map(RaftState::lastEntry)
            .max(Comparator.naturalOrder());
    states
        .keySet()
        .removeIf(
            nodeId ->
                !Quorums.contains(voters, nodeId) && !Quorums.contains(previousVoters, nodeId));
    LogPosition committedPosition = findCommittedPosition(responses, findNewestHistory(responses));
    return Optional.of(
        new PollResult(
            voters,
            previousVoters,
            states,
            hasUnrestrictedMajority,
            committedPosition,
            committedEntry));
  }

  /** Returns the highest recovery count. Commits of an earlier history may have been discarded. */
  static long findNewestHistory(List<PollResponse> responses) {
    return responses.stream().mapToLong(PollResponse::getKnownRecoveryCount).max().orElse(0);
  }

  static LogPosition findCommittedPosition(List<PollResponse> responses, long recoveryCount) {
    return Collections.max(
        responses.stream()
            .map(response -> response.getKnownCommittedPosition(recoveryCount))
            .toList());
  }

  List<Voter> listPossibleVoters() {
    return Stream.concat(voters.stream(), previousVoters.stream()).distinct().toList();
  }

  List<Integer> getMissingNodeIds() {
    return Quorums.getNodeIds(listPossibleVoters()).stream()
        .filter(id -> !states.containsKey(id))
        .toList();
  }

  long getMaxTerm() {
    return states.values().stream().mapToLong(RaftState::term).max().orElseThrow();
  }

  EntryId getMostAdvancedEntry() {
    return Collections.max(states.values().stream().map(RaftState::lastEntry).toList());
  }

  boolean isMostAdvancedEntryCommitted() {
    return !getMostAdvancedEntry().position().isAfter(committedPosition);
  }

  Voter getMostAdvancedVoter() {
    return listPossibleVoters().stream()
        .filter(voter -> states.containsKey(voter.nodeId()))
        .max(
            Comparator.comparing(
                voter -> Objects.requireNonNull(states.get(voter.nodeId())).lastEntry()))
        .orElseThrow();
  }

  /** A candidate needs a majority of its own configuration, which other logs may have left. */
  private static boolean canWin(int candidateId, Map<Integer, RaftState> states) {
    RaftState candidate = Objects.requireNonNull(states.get(candidateId));
    return candidate.canCampaign()
        && Quorums.contains(candidate.voters(), candidateId)
        && Quorums.hasMajority(
            candidate.voters(),
            nodeId -> {
              RaftState voter = states.get(nodeId);
              return voter != null
                  && voter.canCampaign()
                  && !candidate.lastEntry().isBefore(voter.lastEntry());
            });
  }

  /** Returns whether every majority has a responder that has forgotten nothing. */
  boolean hasCurrentQuorum() {
    return Quorums.intersectsEveryMajority(voters, this::isCurrent)
        && Quorums.intersectsEveryMajority(previousVoters, this::isCurrent);
  }

  /** Returns why these responses do not prove that the most advanced log has every commit. */
  Optional<String> findDeficiency() {
    return findDeficiencyAfterConfirmation(_ -> false);
  }

  /** Like {@link #findDeficiency}, if the responders with {@code isConfirmed} were current. */
  Optional<String> findDeficiencyAfterConfirmation(IntPredicate isConfirmed) {
    IntPredicate isCurrent = isConfirmed.and(states::containsKey).or(this::isCurrent);
    if (!hasQuorum(voters, isCurrent) || !hasQuorum(previousVoters, isCurrent)) {
      return Optional.of(
          "no answer with a log from nodeIds=%s of voters=%s"
              .formatted(getMissingNodeIds(), Quorums.getNodeIds(listPossibleVoters())));
    }
    EntryId floor = getMostAdvancedEntry();
    LogPosition endPosition = floor.position();
    if (endPosition.isBefore(committedPosition)) {
      return Optional.of(
          "the most advanced voter's log ends at position=%s, before committedPosition=%s"
              .formatted(endPosition, committedPosition));
    }
    return committedEntry
        .filter(floor::isBefore)
        .map(
            entry ->
                "the most advanced voter's log ends at entry=%s, before committedEntry=%s"
                    .formatted(floor, entry))
        .or(() -> describeForgottenEntries(voters, floor))
        .or(() -> describeForgottenEntries(previousVoters, floor));
  }

  /**
   * An entry after {@code floor} can be committed if the voters that have forgotten one, and those
   * that are silent, are a majority. One or two voters compare their marks at their start, where
   * {@code node confirm-move} can accept the loss. See models/rollback_evidence.pml.
   */
  private Optional<String> describeForgottenEntries(List<Voter> configuration, EntryId floor) {
    List<Integer> oldNodeIds =
        Quorums.getNodeIds(configuration).stream()
            .filter(
                nodeId ->
                    Optional.ofNullable(states.get(nodeId))
                        .flatMap(RaftState::forgottenEntry)
                        .filter(floor::isBefore)
                        .isPresent())
            .toList();
    if (configuration.size() <= 2
        || oldNodeIds.isEmpty()
        || !Quorums.hasMajority(
            configuration, nodeId -> oldNodeIds.contains(nodeId) || !states.containsKey(nodeId))) {
      return Optional.empty();
    }
    return Optional.of(
        oldNodeIds.stream()
            .map("nodeId=%d has an old or damaged disk"::formatted)
            .collect(
                Collectors.joining(
                    ", ",
                    "",
                    ": it had stored entries after position=%s, where the most advanced voter's log ends"
                        .formatted(floor.position()))));
  }

  /** Every majority must have two responders, of which one may be old, or one that is current. */
  private boolean hasQuorum(List<Voter> configuration, IntPredicate isCurrent) {
    return Quorums.hasPollQuorum(configuration, states::containsKey)
        || (Quorums.hasMajority(configuration, states::containsKey)
            && Quorums.intersectsEveryMajority(configuration, isCurrent));
  }

  private boolean isCurrent(int nodeId) {
    RaftState state = states.get(nodeId);
    return state != null && state.isCurrent();
  }
}
