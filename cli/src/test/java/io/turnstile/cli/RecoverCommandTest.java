package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.recovery.RecoveryPlan;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RecoverCommandTest {
  @Test
  void promisesEveryTransactionOfACommittedLog() {
    assertThat(formatPlan(70, 70))
        .contains("Kept: every transaction through position 70", "--accept-loss-after 70")
        .doesNotContain("later leader", "Possibly committed");
  }

  @Test
  void reportsPossibleLossInsideAnUncommittedSuffix() {
    assertThat(formatPlan(70, 20))
        .contains("a later leader committed at positions 21 to 70", "--accept-loss-after 70")
        .doesNotContain("Kept: every transaction");
  }

  @Test
  void reportsThatAnUncommittedSuffixCanHaveRefusedTransactions() {
    assertThat(formatPlan(70, 20))
        .contains("Possibly committed in their place: transactions at positions 21 to 70", "40001");
  }

  private static String formatPlan(long keptPosition, long knownCommittedPosition) {
    var output = new StringWriter();
    RecoverCommand.printPlan(
        new RecoveryPlan(
            1, keptPosition, knownCommittedPosition, List.of(2, 3), List.of(2, 3), false),
        /* isExecuted= */ false,
        new PrintWriter(output));
    return output.toString();
  }
}
