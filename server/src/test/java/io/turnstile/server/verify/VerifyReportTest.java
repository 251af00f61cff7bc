package io.turnstile.server.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.server.verify.VerifyReport.NodeResult;
import io.turnstile.server.verify.VerifyReport.Outcome;
import io.turnstile.server.verify.VerifyReport.Scan;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class VerifyReportTest {
  private static final RangeSummary SEATS = summarize("seat1", "free", "seat2", "sold");
  private static final RangeSummary ORDERS = summarize("order1", "paid");

  @Test
  void acceptsEqualNodes() {
    assertThat(
            VerifyReport.compare(7, List.of(createScan(1, SEATS), createScan(2, SEATS)))
                .isConsistent())
        .isTrue();
  }

  @Test
  void namesTheMinorityNodeAndItsShard() {
    for (RangeSummary damagedShard :
        List.of(
            summarize("seat1", "sold", "seat2", "free"),
            summarize("seat1f", "ree", "seat2", "sold"),
            summarize("seat1", "free"),
            summarize())) {
      var report =
          VerifyReport.compare(
              7, List.of(createScan(1, damagedShard), createScan(2, SEATS), createScan(3, SEATS)));
      assertThat(report.isConsistent()).isFalse();
      assertThat(report.nodes())
          .extracting(NodeResult::outcome)
          .containsExactly(Outcome.DIFFERS, Outcome.MATCHES, Outcome.MATCHES);
      assertThat(report.nodes().getFirst().differingShards()).containsExactly(1);
    }
  }

  @Test
  void isNotConsistentWhileANodeIsUnverified() {
    var report =
        VerifyReport.compare(
            7, List.of(createScan(1, SEATS), new Scan(2, List.of(), "unreachable")));
    assertThat(report.isConsistent()).isFalse();
    assertThat(report.nodes())
        .extracting(NodeResult::outcome)
        .containsExactly(Outcome.MATCHES, Outcome.NOT_VERIFIED);
  }

  @Test
  void allNodesDifferInATie() {
    var report = VerifyReport.compare(7, List.of(createScan(1, SEATS), createScan(2, ORDERS)));
    assertThat(report.countNodes(Outcome.DIFFERS)).isEqualTo(2);
  }

  private static Scan createScan(int nodeId, RangeSummary secondShard) {
    return new Scan(nodeId, List.of(ORDERS, secondShard), "");
  }

  private static RangeSummary summarize(String... keysAndValues) {
    var entries = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
    for (int index = 0; index < keysAndValues.length; index += 2) {
      entries.put(
          keysAndValues[index].getBytes(StandardCharsets.UTF_8),
          keysAndValues[index + 1].getBytes(StandardCharsets.UTF_8));
    }
    return new GeneratedReplica(
            1, range -> entries.subMap(range.start(), range.end()).entrySet().iterator())
        .getShards()
        .getFirst();
  }
}
