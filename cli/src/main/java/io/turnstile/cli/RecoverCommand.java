package io.turnstile.cli;

import io.turnstile.consensus.recovery.InDoubtAction;
import io.turnstile.consensus.recovery.RecoveryPlan;
import io.turnstile.consensus.recovery.SuffixTransaction;
import io.turnstile.server.http.NodeRoutes.RecoverRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** {@code turnstile recover}. */
@Command(
    name = "recover",
    description = {
      "Continue after too many voters are lost for good. This can lose acknowledged transactions.",
      "Without --accept-loss-after, it only prints what it would do."
    },
    defaultValueProvider = OptionDefaults.class)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class RecoverCommand implements Runnable {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int MAX_PRINTED_TRANSACTION_COUNT = 20;

  @Spec private CommandSpec spec;
  @Mixin private EndpointOptions endpoints;

  @Option(
      names = "--accept-loss-after",
      paramLabel = "POSITION",
      description = "Recover, if the log is kept through exactly this position.")
  private @Nullable Long acceptedPosition;

  @Option(
      names = "--in-doubt",
      paramLabel = "commit|discard",
      description =
          "What becomes of transactions that were either acknowledged or refused. Required if there are any.")
  private @Nullable InDoubtAction inDoubtAction;

  @Option(
      names = "--in-doubt-report",
      paramLabel = "FILE",
      description = "Write those transactions and their changes to a new file, one JSON line each.")
  private @Nullable Path reportFile;

  @Option(
      names = "--skip-table-check",
      fallbackValue = "true",
      description =
          "Do not read the shards' table files, so that a damaged copy can become the only one.")
  private boolean shouldSkipTableCheck;

  @Override
  public void run() {
    if (inDoubtAction != null && acceptedPosition == null) {
      throw new ParameterException(spec.commandLine(), "--in-doubt needs --accept-loss-after");
    }
    if (reportFile != null && acceptedPosition != null) {
      throw new ParameterException(
          spec.commandLine(),
          "--in-doubt-report precedes the recovery; give it without --accept-loss-after");
    }
    RecoveryPlan plan;
    try (NodeClient client = endpoints.createClient()) {
      plan =
          client.post(
              endpoints.selectEndpoint(client),
              "/recover",
              new RecoverRequest(acceptedPosition, inDoubtAction, shouldSkipTableCheck),
              RecoveryPlan.class,
              TIMEOUT);
    }
    if (reportFile != null) {
      writeReport(plan, reportFile);
    }
    PrintWriter output = spec.commandLine().getOut();
    if (acceptedPosition == null) {
      printPlan(plan, output);
    } else {
      printResult(plan, acceptedPosition, output);
    }
  }

  static void printPlan(RecoveryPlan plan, PrintWriter output) {
    printLosses(plan, plan.keptPosition(), output);
    String instruction =
        "Nothing has changed. Starting those voters loses nothing. If that is impossible, make sure that nodes %s are stopped, and repeat with"
            .formatted(plan.unreachableNodeIds());
    if (plan.inDoubtTransactions().isEmpty()) {
      output.printf("%s --accept-loss-after %d.%n", instruction, plan.keptPosition());
      return;
    }
    printTransactions(
        "In doubt, because their clients may have got either a commit or an error such as 40001",
        plan.inDoubtTransactions(),
        output);
    output.println("--in-doubt-report FILE saves all of them with their changes.");
    output.printf("%s one of:%n", instruction);
    output.printf(
        "  --accept-loss-after %d --in-doubt=commit    commits them, even if a client was refused%n",
        plan.getKeptPosition(InDoubtAction.COMMIT));
    output.printf(
        "  --accept-loss-after %d --in-doubt=discard   loses them and all later ones, even if acknowledged%n",
        plan.getKeptPosition(InDoubtAction.DISCARD));
  }

  static void printResult(RecoveryPlan plan, long keptPosition, PrintWriter output) {
    printLosses(plan, keptPosition, output);
    if (!plan.inDoubtTransactions().isEmpty()) {
      printTransactions(
          keptPosition == plan.keptPosition()
              ? "Committed although in doubt"
              : "Discarded although in doubt",
          plan.inDoubtTransactions(),
          output);
    }
    output.printf(
        "Recovered. Remove nodes %s with 'turnstile node remove', and empty their data directories before they start again.%n",
        plan.unreachableNodeIds());
  }

  private static void printLosses(RecoveryPlan plan, long keptPosition, PrintWriter output) {
    if (plan.knownCommittedPosition() < keptPosition) {
      output.printf(
          "Kept: the log of node %d through position %d, which is known to be committed only through position %d.%n",
          plan.sourceNodeId(), keptPosition, plan.knownCommittedPosition());
      output.printf(
          "Possibly lost: transactions that a later leader committed at positions %d to %d, even if acknowledged.%n",
          plan.knownCommittedPosition() + 1, keptPosition);
    } else {
      output.printf(
          "Kept: every transaction through position %d, from node %d.%n",
          keptPosition, plan.sourceNodeId());
    }
    if (plan.discardsEarlierRecovery()) {
      output.printf(
          "Certainly lost: every transaction since an earlier recovery, at any position. The log of node %d precedes it, and may have transactions that it discarded.%n",
          plan.sourceNodeId());
    }
    if (plan.knownCommittedPosition() > keptPosition) {
      output.printf(
          "Certainly lost: positions %d to %d.%n", keptPosition + 1, plan.knownCommittedPosition());
    }
    output.printf(
        "Possibly lost: every later transaction, even if acknowledged. Voters %s may hold some.%n",
        plan.missingVoterNodeIds());
  }

  private static void printTransactions(
      String heading, List<SuffixTransaction> transactions, PrintWriter output) {
    output.printf("%s (transactionCount=%d):%n", heading, transactions.size());
    transactions.stream()
        .limit(MAX_PRINTED_TRANSACTION_COUNT)
        .forEach(
            transaction ->
                output.printf(
                    "  position=%d time=%s originNodeId=%d user=\"%s\" changeCount=%d%n",
                    transaction.position(),
                    Instant.EPOCH.plus(transaction.epochMicros(), ChronoUnit.MICROS),
                    transaction.originNodeId(),
                    transaction.userName(),
                    transaction.changeCount()));
    if (transactions.size() > MAX_PRINTED_TRANSACTION_COUNT) {
      output.printf("  and %d more%n", transactions.size() - MAX_PRINTED_TRANSACTION_COUNT);
    }
  }

  private static void writeReport(RecoveryPlan plan, Path file) {
    List<String> lines =
        plan.inDoubtTransactions().stream().map(JsonMapper.shared()::writeValueAsString).toList();
    try {
      Files.write(file, lines, StandardOpenOption.CREATE_NEW);
    } catch (IOException e) {
      throw new CommandException(
          ExitCode.FAILURE, "--in-doubt-report must name a new file that can be written: " + e);
    }
  }
}
