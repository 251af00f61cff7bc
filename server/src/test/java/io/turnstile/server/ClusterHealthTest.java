package io.turnstile.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.join.JoinStatus;
import io.turnstile.transport.RpcException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

final class ClusterHealthTest {
  private static final JsonMapper JSON =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'status': {'state': 'JOINING', 'copyLimit': 'NETWORK'} | \"\"",
        "'status': {'state': 'JOINING', 'copyLimit': 'NETWORK', 'copyRestartCount': 1, 'phaseMillis': {'COPYING': 1}} | \"\"",
        "'status': {'state': 'JOINING', 'copyLimit': 'NETWORK', 'copyRestartCount': 1, 'phaseMillis': {'SERVING': 1}} | Recovering, and not serving: node 4.",
        "'running': true | \"\"",
        "'running': false | No answer from replica 4.",
        "'status': {'state': 'JOINING', 'copyLimit': 'DISK_SPACE'} | The copy has stopped on node 4.",
        "'status': {'state': 'RECOVERING', 'copyLimit': 'NONE'} | Recovering, and not serving: node 4.",
      })
  void describesAReplicaThatDoesNotServe(String fields, String expectedProblem) {
    List<ClusterStatus.Entry> nodes =
        new ArrayList<>(
            Collections.nCopies(
                3,
                parseEntry(
                    "'member': {'voter': true, 'sequencer': true}, 'status': {'state': 'SERVING', 'copyLimit': 'NONE'}")));
    nodes.add(
        parseEntry("'member': {'nodeId': 4, 'joining': true, 'liveness': 'LIVE'}, " + fields));
    assertThat(String.join(" ", ClusterHealth.listProblems(nodes))).isEqualTo(expectedProblem);
  }

  @Test
  void reportsAJoinThatMakesNoProgress() {
    var detector = new JoinStallDetector();
    long timeoutNanos = JoinStallDetector.STALL_TIMEOUT.toNanos();
    detector.takeSample(0, createJoinStatus(0), 0);
    detector.takeSample(timeoutNanos - 1, createJoinStatus(0), 1);
    assertThat(detector.explainWait("copying")).isEqualTo("copying");
    detector.takeSample(timeoutNanos, createJoinStatus(0), 2);
    NodeStatus status =
        JSON.convertValue(
            Map.of(
                "state",
                "JOINING",
                "copyLimit",
                "NONE",
                "waitReason",
                detector.explainWait("copying")),
            NodeStatus.class);
    assertThat(
            ClusterHealth.listProblems(
                List.of(new ClusterStatus.Entry(parseJoiner(), status, true))))
        .contains("The copy has stopped on node 4.");
    detector.takeSample(timeoutNanos + 1, createJoinStatus(1), 2);
    assertThat(detector.explainWait("copying")).isEqualTo("copying");
  }

  @Test
  void countsAJoinerThatIsStillRegisteringAsRunning() {
    assertThat(
            StatusService.createEntry(parseJoiner(), parseEntry("'status': {'nodeId': 0}").status())
                .running())
        .isTrue();
    assertThat(
            StatusService.createEntry(parseJoiner(), parseEntry("'status': {'nodeId': 5}").status())
                .running())
        .isFalse();
    assertThat(StatusService.isRunning(parseJoiner(), RpcException.Reason.WRONG_CLUSTER, true))
        .isTrue();
    assertThat(StatusService.isRunning(parseJoiner(), RpcException.Reason.UNREACHABLE, true))
        .isFalse();
  }

  /** Each letter is a member in that zone: a voter, a candidate, or one that never votes. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "bbbcc | a  | '' | Zone b has 3 of the 5 voters, so its loss would stop all writes.",
        "aaa   | b  | '' | Zone a has 3 of the 3 voters, so its loss would stop all writes.",
        "abbc  | '' | '' | Zone b has 2 of the 4 voters, so its loss would stop all writes.",
        "abbcc | a  | '' | ''",
        "aaa   | a  | b  | ''",
        "ab    | '' | '' | ''",
      })
  void namesAZoneThatTheMajorityNeeds(
      String voterZones, String candidateZones, String restrictedZones, String expectedProblem) {
    List<ClusterStatus.Entry> nodes = new ArrayList<>();
    nodes.addAll(parseZoneEntries(voterZones, "'voter': true, 'sequencer': true"));
    nodes.addAll(parseZoneEntries(candidateZones, "'voter': false"));
    nodes.addAll(parseZoneEntries(restrictedZones, "'voteRestriction': '--never-vote'"));

    assertThat(String.join("", ClusterHealth.listProblems(nodes))).isEqualTo(expectedProblem);
  }

  private static List<ClusterStatus.Entry> parseZoneEntries(String zones, String memberFields) {
    return zones
        .chars()
        .mapToObj(
            zone ->
                parseEntry(
                    "'member': {'zone': '%c', %s}, 'status': {'state': 'SERVING', 'copyLimit': 'NONE'}"
                        .formatted(zone, memberFields)))
        .toList();
  }

  private static NodeStatus.MemberStatus parseJoiner() {
    return parseEntry("'member': {'nodeId': 4, 'joining': true, 'liveness': 'LIVE'}").member();
  }

  private static JoinStatus createJoinStatus(long copiedBytes) {
    return JSON.convertValue(
        Map.of(
            "state",
            "JOINING",
            "phase",
            "COPYING",
            "copyLimit",
            "NONE",
            "copiedBytes",
            copiedBytes),
        JoinStatus.class);
  }

  private static ClusterStatus.Entry parseEntry(String fields) {
    String json = fields.replace("'status': {", "'status': {'waitReason': '', ").replace('\'', '"');
    return JSON.readValue("{" + json + "}", ClusterStatus.Entry.class);
  }
}
