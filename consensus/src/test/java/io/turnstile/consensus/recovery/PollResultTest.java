package io.turnstile.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusProtocol.PollResponse;
import io.turnstile.consensus.core.ConsensusProtocol.RaftState;
import io.turnstile.consensus.core.EntryId;
import io.turnstile.consensus.core.Quorums;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Terms;
import io.turnstile.log.Voter;
import io.turnstile.transport.Address;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PollResultTest {
  @ParameterizedTest
  @CsvSource({"1, 1", "2, 2", "3, 3", "4, 3", "5, 4", "6, 4"})
  void needsTwoRespondersInEveryMajority(int voterCount, int quorumSize) {
    List<Voter> voters = createVoters(voterCount);
    assertThat(Quorums.hasPollQuorum(voters, nodeId -> nodeId <= quorumSize)).isTrue();
    assertThat(Quorums.hasPollQuorum(voters, nodeId -> nodeId < quorumSize)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"2, 2, 1", "3, 2, 2", "4, 3, 0", "5, 3, 3", "5, 4, 0"})
  void acceptsAMajorityWithACurrentVoterInEveryMajority(
      int voterCount, int responderCount, int currentCount) {
    assertThat(findDeficiency(createResponses(voterCount, responderCount, currentCount))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"2, 1, 1", "3, 2, 1", "4, 2, 2", "5, 3, 2"})
  void rejectsFewerRespondersOrCurrentVoters(int voterCount, int responderCount, int currentCount) {
    assertThat(findDeficiency(createResponses(voterCount, responderCount, currentCount)))
        .isPresent();
  }

  @Test
  void takesTheVoterListFromTheMostAdvancedLog() {
    assertThat(
            findDeficiency(
                createResponse(1, 10, 3), createResponse(2, 10, 3), createResponse(3, 20, 5)))
        .hasValueSatisfying(reason -> assertThat(reason).contains("nodeIds=[4, 5]"));
  }

  @Test
  void waitsWhenAnyNodeKnowsOfALaterCommit() {
    var withoutLog = new PollResponse(9, 2, new LogPosition(11), Optional.empty(), List.of());
    assertThat(findDeficiency(createResponse(1, 10, 1))).isEmpty();
    for (PollResponse replica : List.of(withoutLog, createResponse(9, 11, 1))) {
      assertThat(findDeficiency(createResponse(1, 10, 1), replica))
          .hasValueSatisfying(reason -> assertThat(reason).contains("committedPosition=11"));
    }
  }

  /** Nodes 2 and 3 are a majority of the newest configuration, but not of their own. */
  @Test
  void judgesEachCandidateByItsOwnConfiguration() {
    List<PollResponse> responses =
        List.of(
            createResponse(1, 11, 3),
            createResponse(2, 10, 4, true),
            createResponse(3, 10, 4, true));
    assertThat(PollResult.summarize(responses).orElseThrow().hasUnrestrictedMajority()).isFalse();
    responses = List.of(responses.get(1), responses.get(2), createResponse(4, 9, 4, true));
    assertThat(PollResult.summarize(responses).orElseThrow().hasUnrestrictedMajority()).isTrue();
  }

  private static Optional<String> findDeficiency(PollResponse... responses) {
    return PollResult.summarize(List.of(responses)).orElseThrow().findDeficiency();
  }

  private static PollResponse[] createResponses(
      int voterCount, int responderCount, int currentCount) {
    return IntStream.rangeClosed(1, responderCount)
        .mapToObj(nodeId -> createResponse(nodeId, 10, voterCount, nodeId <= currentCount))
        .toArray(PollResponse[]::new);
  }

  private static PollResponse createResponse(int nodeId, long endPosition, int voterCount) {
    return createResponse(nodeId, endPosition, voterCount, false);
  }

  private static PollResponse createResponse(
      int nodeId, long endPosition, int voterCount, boolean canCampaign) {
    var end = new LogPosition(endPosition);
    var state =
        new RaftState(
            2,
            new EntryId(2, end),
            LogPosition.ZERO,
            end,
            createVoters(voterCount),
            List.of(),
            false,
            false,
            canCampaign,
            canCampaign,
            Optional.empty(),
            false);
    return new PollResponse(nodeId, 2, LogPosition.ZERO, Optional.of(state), List.of());
  }

  private static List<Voter> createVoters(int voterCount) {
    return IntStream.rangeClosed(1, voterCount)
        .mapToObj(nodeId -> new Voter(nodeId, new Address("127.0.0.1", nodeId)))
        .toList();
  }

  @Test
  void ignoresTheDiscardedLogOfANodeWithTheRecoveredView() {
    long term = Terms.RECOVERY_GAP;
    var end = new LogPosition(10);
    var state =
        new RaftState(
            term,
            new EntryId(term, end),
            LogPosition.ZERO,
            end,
            createVoters(1),
            List.of(),
            false,
            false,
            false,
            false,
            Optional.empty(),
            false);
    var survivor = new PollResponse(1, term, end, Optional.of(state), List.of());
    var replica = new PollResponse(9, term, end, createResponse(9, 300, 3).state(), List.of());

    assertThat(findDeficiency(survivor, replica)).isEmpty();
  }
}
