package io.turnstile.server.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.LogPosition;
import io.turnstile.server.verify.VerifyReport.NodeResult;
import io.turnstile.server.verify.VerifyReport.Outcome;
import io.turnstile.server.verify.VerifyReport.Scan;
import io.turnstile.snapshot.ShardOrigin;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.testing.KnownIssue;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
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
  void needsAMajorityWithHalfOfTheVotersToBeConclusive() {
    var tie = VerifyReport.compare(7, List.of(createScan(1, SEATS), createScan(2, ORDERS)));
    assertThat(tie.isConclusive(List.of(1, 2))).isFalse();

    var report =
        VerifyReport.compare(
            7,
            List.of(
                createCopyScan(1, ORDERS, 2, 20),
                createScan(2, SEATS),
                createCopyScan(3, SEATS, 2, 10)));
    assertThat(report.isConclusive(List.of(1, 2, 3))).isTrue();
    assertThat(report.isConclusive(List.of(1))).isFalse();
  }

  @Test
  void replicaBreaksNoTieBetweenVoters() {
    var report =
        VerifyReport.compare(
            7,
            List.of(
                createCopyScan(1, SEATS, 2, 20),
                createScan(2, ORDERS),
                createCopyScan(3, ORDERS, 2, 10)));
    assertThat(report.isConclusive(List.of(1, 2))).isFalse();
  }

  @Test
  void copiesOutvoteNoWitness() {
    var report =
        VerifyReport.compare(
            7,
            List.of(
                createWitnessScan(1, SEATS), createWitnessScan(2, ORDERS), createScan(3, ORDERS)));
    assertThat(report.isConclusive(List.of(1, 2, 3))).isFalse();
  }

  @Test
  void copiesOutvoteNoWitnessWhoseOriginDisprovesIt() {
    Scan copy = createCopyScan(3, SEATS, 1, 3);
    Scan source = createWitnessScan(1, ORDERS);
    Scan earlierCopy = createCopyScan(2, ORDERS, 1, 2);
    assertThat(isConclusive(source, earlierCopy, copy)).isTrue();
    assertThat(
            isConclusive(source, earlierCopy, new Scan(3, true, copy.shards(), copy.origins(), "")))
        .isFalse();
  }

  @Test
  void wrongCopyWithoutAnOriginIsOutvoted() {
    boolean isConclusive =
        isConclusive(createScan(1, SEATS), createScan(2, ORDERS), createScan(3, SEATS));
    KnownIssue.expectFailure(() -> assertThat(isConclusive).isTrue());
  }

  @Test
  void twoWitnessesOutvoteAnyNumberOfCopies() {
    var report =
        VerifyReport.compare(
            7,
            List.of(
                createWitnessScan(1, SEATS),
                createWitnessScan(2, SEATS),
                createWitnessScan(3, ORDERS),
                createScan(4, ORDERS),
                createScan(5, ORDERS)));
    assertThat(report.isConclusive(List.of(1, 2, 3, 4, 5))).isTrue();
    assertThat(report.nodes())
        .filteredOn(node -> node.outcome() == Outcome.DIFFERS)
        .extracting(NodeResult::nodeId)
        .containsExactly(3, 4, 5);
  }

  /** Node 3 has copied the wrong node 1, and node 2 is an earlier, correct copy. */
  @Test
  void wrongWitnessAndItsCopyOutvoteNoCorrectCopy() {
    var report =
        VerifyReport.compare(
            7, List.of(createWitnessScan(1, ORDERS), createScan(2, SEATS), createScan(3, ORDERS)));
    assertThat(report.hasWitnessMajority()).isFalse();
    assertThat(report.isConclusive(List.of(1, 2, 3))).isFalse();
  }

  /** See journal/bug-verify-outvoted-correct-copy.md. */
  @Test
  void wrongEarliestCopyIsOutvoted() {
    boolean isConclusive =
        isConclusive(
            createWitnessScan(1, SEATS),
            createCopyScan(2, ORDERS, 1, 2),
            createCopyScan(3, SEATS, 1, 3));
    KnownIssue.expectFailure(() -> assertThat(isConclusive).isTrue());
  }

  /** Tries each history of five nodes with one fault, in which each copies an earlier one. */
  @Test
  void noSingleFaultOutvotesACorrectNode() {
    int repairCount = 0;
    for (int choice = 0; choice < 24; choice++) {
      int[] sourceIds = {0, 0, 1, 1 + choice % 2, 1 + choice / 2 % 3, 1 + choice / 6};
      for (int faultyId = 1; faultyId <= 5; faultyId++) {
        for (int lastIdBeforeFault = faultyId; lastIdBeforeFault <= 5; lastIdBeforeFault++) {
          List<Scan> scans = new ArrayList<>();
          for (int nodeId = 1; nodeId <= 5; nodeId++) {
            boolean isWrong =
                nodeId == faultyId
                    || (nodeId > lastIdBeforeFault
                        && scans.get(sourceIds[nodeId] - 1).shards().getLast().equals(ORDERS));
            ShardSummary contents = isWrong ? ORDERS : SEATS;
            scans.add(
                nodeId == 1
                    ? createScan(1, contents)
                    : createCopyScan(nodeId, contents, sourceIds[nodeId], nodeId));
          }
          var report = VerifyReport.compare(7, scans);
          if (report.isConclusive(List.of(1, 2, 3, 4, 5)) && !report.isConsistent()) {
            repairCount++;
            assertThat(report.nodes().get(faultyId - 1).outcome())
                .as("%s", scans)
                .isEqualTo(Outcome.DIFFERS);
          }
        }
      }
    }
    assertThat(repairCount).isPositive();
  }

  @Test
  void onlyACopyThatIsNoLaterOutvotesACopy() {
    Scan source = createWitnessScan(1, SEATS);
    Scan differing = createCopyScan(2, ORDERS, 1, 20);
    assertThat(isConclusive(source, differing, createCopyScan(3, SEATS, 1, 10))).isTrue();
    assertThat(isConclusive(source, differing, createCopyScan(3, SEATS, 1, 20))).isTrue();
    assertThat(isConclusive(source, differing, createCopyScan(3, SEATS, 1, 30))).isFalse();
    assertThat(isConclusive(source, differing, createScan(3, SEATS))).isFalse();
  }

  @Test
  void sourceThatHasCopiedAgainOrItsCloneOutvotesNoCopy() {
    Scan differing = createCopyScan(2, ORDERS, 1, 20);
    assertThat(
            isConclusive(createCopyScan(1, SEATS, 3, 30), differing, createWitnessScan(3, SEATS)))
        .isFalse();
    assertThat(
            isConclusive(
                createCopyScan(1, SEATS, 9, 10), differing, createCopyScan(3, SEATS, 9, 10)))
        .isFalse();
  }

  @Test
  void allNodesDifferInATie() {
    var report = VerifyReport.compare(7, List.of(createScan(1, SEATS), createScan(2, ORDERS)));
    assertThat(report.countNodes(Outcome.DIFFERS)).isEqualTo(2);
  }

  private static Scan createWitnessScan(int nodeId, ShardSummary secondShard) {
    return new Scan(nodeId, true, List.of(ORDERS, secondShard), List.of(), "");
  }

  private static Scan createCopyScan(
      int nodeId, ShardSummary secondShard, int sourceNodeId, long position) {
    var origin =
        new ShardOrigin(
            1, new UUID(sourceNodeId, position), sourceNodeId, new LogPosition(position));
    return new Scan(nodeId, false, List.of(ORDERS, secondShard), List.of(origin), "");
  }

  private static boolean isConclusive(Scan... scans) {
    return VerifyReport.compare(7, List.of(scans)).isConclusive(List.of(1, 2, 3));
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
