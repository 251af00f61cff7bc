package io.turnstile.cli;

import io.turnstile.consensus.recovery.RecoveryPlan;
import io.turnstile.server.http.NodeRoutes.RecoverRequest;
import java.io.PrintWriter;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code turnstile recover}. */
@Command(
    name = "recover",
    description = {
      "Continue after too many voters are lost for good. This can lose acknowledged transactions, and commit refused ones.",
      "Without --accept-loss-after, it only prints what it would do."
    },
    defaultValueProvider = OptionDefaults.class)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class RecoverCommand implements Runnable {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  @Spec private CommandSpec spec;
  @Mixin private EndpointOptions endpoints;

  @Option(
      names = "--accept-loss-after",
      paramLabel = "POSITION",
      description = "Recover, if the log is kept through exactly this position.")
  private @Nullable Long acceptedPosition;

  @Option(
      names = "--skip-table-check",
      fallbackValue = "true",
      description =
          "Do not read the shards' table files, so that a damaged copy can become the only one.")
  private boolean shouldSkipTableCheck;

  @Override
  public void run() {
    RecoveryPlan plan;
    try (NodeClient client = endpoints.createClient()) {
      plan =
          client.post(
              endpoints.selectEndpoint(client),
              "/recover",
              new RecoverRequest(acceptedPosition, shouldSkipTableCheck),
              RecoveryPlan.class,
              TIMEOUT);
    }
    printPlan(plan, acceptedPosition != null, spec.commandLine().getOut());
  }

  static void printPlan(RecoveryPlan plan, boolean isExecuted, PrintWriter output) {
    if (plan.knownCommittedPosition() < plan.keptPosition()) {
      output.printf(
          "Kept: the log of node %d through position %d, which is known to be committed only through position %d.%n",
          plan.sourceNodeId(), plan.keptPosition(), plan.knownCommittedPosition());
      output.printf(
          "Possibly lost: transactions that a later leader committed at positions %d to %d, even if acknowledged.%n",
          plan.knownCommittedPosition() + 1, plan.keptPosition());
      output.printf(
          "Possibly committed in their place: transactions at positions %d to %d whose clients got an error that means \"not committed\", such as 40001.%n",
          plan.knownCommittedPosition() + 1, plan.keptPosition());
    } else {
      output.printf(
          "Kept: every transaction through position %d, from node %d.%n",
          plan.keptPosition(), plan.sourceNodeId());
    }
    if (plan.discardsEarlierRecovery()) {
      output.printf(
          "Certainly lost: every transaction since an earlier recovery, at any position. The log of node %d precedes it, and may have transactions that it discarded.%n",
          plan.sourceNodeId());
    }
    if (plan.knownCommittedPosition() > plan.keptPosition()) {
      output.printf(
          "Certainly lost: positions %d to %d.%n",
          plan.keptPosition() + 1, plan.knownCommittedPosition());
    }
    output.printf(
        "Possibly lost: every later transaction, even if acknowledged. Voters %s may hold some.%n",
        plan.missingVoterNodeIds());
    if (!isExecuted) {
      output.printf(
          "Nothing has changed. Starting those voters loses nothing. If that is impossible, make sure that"
              + " nodes %s are stopped, and repeat with --accept-loss-after %d.%n",
          plan.unreachableNodeIds(), plan.keptPosition());
    } else {
      output.printf(
          "Recovered. Remove nodes %s with 'turnstile node remove', and empty their data directories before they start again.%n",
          plan.unreachableNodeIds());
    }
  }
}
