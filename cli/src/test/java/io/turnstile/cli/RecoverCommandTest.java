package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.recovery.RecoveryPlan;
import io.turnstile.consensus.recovery.SuffixTransaction;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RecoverCommandTest {
  private static final SuffixTransaction IN_DOUBT =
      new SuffixTransaction(42, 40, 1_000_000, 2, 7, "shop", 3, List.of());

  @Test
  void promisesEveryTransactionOfACommittedLog() {
    assertThat(formatPlan(70, 70))
        .contains("Kept: every transaction through position 70", "--accept-loss-after 70")
        .doesNotContain("later leader", "--in-doubt");
  }

  @Test
  void reportsPossibleLossInsideAnUncommittedSuffix() {
    assertThat(formatPlan(70, 20))
        .contains("a later leader committed at positions 21 to 70", "--accept-loss-after 70")
        .doesNotContain("Kept: every transaction", "--in-doubt");
  }

  @Test
  void listsTheTransactionsInDoubtAndBothDecisions() {
    assertThat(formatPlan(70, 20, IN_DOUBT))
        .contains(
            "40001",
            "position=42 time=1970-01-01T00:00:01Z originNodeId=2 user=\"shop\" changeCount=3",
            "--accept-loss-after 70 --in-doubt=commit",
            "--accept-loss-after 40 --in-doubt=discard");
  }

  @Test
  void reportsTheShorterLogAfterADiscard() {
    var output = new StringWriter();
    RecoverCommand.printResult(createPlan(70, 40, IN_DOUBT), 40, new PrintWriter(output));
    assertThat(output.toString())
        .contains("through position 40", "Discarded although in doubt", "position=42");
  }

  private static String formatPlan(
      long keptPosition, long knownCommittedPosition, SuffixTransaction... inDoubt) {
    var output = new StringWriter();
    RecoverCommand.printPlan(
        createPlan(keptPosition, knownCommittedPosition, inDoubt), new PrintWriter(output));
    return output.toString();
  }

  private static RecoveryPlan createPlan(
      long keptPosition, long knownCommittedPosition, SuffixTransaction... inDoubt) {
    return new RecoveryPlan(
        1,
        keptPosition,
        knownCommittedPosition,
        List.of(2, 3),
        List.of(2, 3),
        false,
        List.of(inDoubt));
  }
}
