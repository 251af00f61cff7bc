package io.turnstile.cli.bench;

import io.turnstile.cli.ExitCode;
import io.turnstile.workload.Json;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.WorkloadException;
import io.turnstile.workload.check.CheckResult;
import io.turnstile.workload.check.SaleChecker;
import io.turnstile.workload.sale.HistoryFile;
import io.turnstile.workload.sale.SaleLoader;
import io.turnstile.workload.sale.WriterHistory;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code turnstile workload}. */
@Command(
    name = "workload",
    description = "Load, run and check a ticket sale on Turnstile or PostgreSQL.",
    subcommands = WorkloadRunCommand.class)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class WorkloadCommand {
  @Spec private CommandSpec spec;

  @Command(
      name = "init",
      description = "Create the tables and load the seats and the order history.")
  void initializeSale(
      @Mixin ConnectionOptions connection,
      @Mixin DataOptions data,
      @Mixin WriteMixOption mix,
      @Option(
              names = "--drop",
              fallbackValue = "true",
              description = "Drop the sale's tables first, with their rows.")
          boolean shouldDrop)
      throws IOException {
    List<SqlEndpoint> endpoints = connection.getEndpoints();
    SaleLoader loader = data.createLoader(mix.getMix());
    if (shouldDrop) {
      SaleLoader.dropTables(endpoints.getFirst());
    }
    PrintWriter output = spec.commandLine().getOut();
    output.println(Json.format(data.load(loader, endpoints, output)));
  }

  @Command(name = "check", description = "Compare each node with the histories of finished runs.")
  int checkSale(
      @Mixin ConnectionOptions connection,
      @Option(
              names = "--history",
              arity = "1..*",
              required = true,
              paramLabel = "FILE",
              description = "Files of 'workload run --history'.")
          List<Path> historyFiles)
      throws IOException {
    List<WriterHistory> histories =
        historyFiles.stream().flatMap(file -> HistoryFile.read(file).stream()).toList();
    if (histories.stream().noneMatch(WriterHistory::hasAcknowledgedAttempt)) {
      throw new WorkloadException(
          "--history " + historyFiles + " holds no acknowledged write, so none could be missing");
    }
    CheckResult result = SaleChecker.checkNodes(connection.getEndpoints(), histories);
    spec.commandLine().getOut().println(result.describe());
    spec.commandLine().getOut().println(Json.format(result));
    return result.isPassed() ? ExitCode.SUCCESS : ExitCode.MISMATCH;
  }
}
