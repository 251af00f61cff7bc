package io.turnstile.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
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
        "'running': true | \"\"",
        "'running': false | Replicas [4] do not answer.",
        "'status': {'state': 'JOINING', 'copyLimit': 'DISK_SPACE'} | The copies of nodes [4] have stopped.",
        "'status': {'state': 'RECOVERING', 'copyLimit': 'NONE'} | Nodes [4] are recovering, and do not serve.",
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

  private static ClusterStatus.Entry parseEntry(String fields) {
    return JSON.readValue("{" + fields.replace('\'', '"') + "}", ClusterStatus.Entry.class);
  }
}
