package io.turnstile.server.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.server.verify.VerifyReport.NodeResult;
import io.turnstile.server.verify.VerifyReport.Outcome;
import io.turnstile.server.verify.VerifyReport.Scan;
import io.turnstile.storage.KeyValueIterator;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

final class VerifyReportTest {
  private static final ShardSummary SEATS = summarize("seat1", "free", "seat2", "sold");
  private static final ShardSummary ORDERS = summarize("order1", "paid");

  @Test
  void acceptsEqualNodes() {
    assertThat(
            VerifyReport.compare(7, List.of(createScan(1, SEATS), createScan(2, SEATS)))
                .isConsistent())
        .isTrue();
  }

  @Test
  void namesTheMinorityNodeAndItsShard() {
    for (ShardSummary damagedShard :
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

  private static Scan createScan(int nodeId, ShardSummary secondShard) {
    return new Scan(nodeId, List.of(ORDERS, secondShard), "");
  }

  private static ShardSummary summarize(String... keysAndValues) {
    return ShardSummary.compute(
        new KeyValueIterator() {
          private int index = -2;

          @Override
          public boolean advance() {
            index += 2;
            return index < keysAndValues.length;
          }

          @Override
          public byte[] getKey() {
            return keysAndValues[index].getBytes(StandardCharsets.UTF_8);
          }

          @Override
          public byte[] getValue() {
            return keysAndValues[index + 1].getBytes(StandardCharsets.UTF_8);
          }

          @Override
          public void close() {}
        },
        () -> false);
  }
}
