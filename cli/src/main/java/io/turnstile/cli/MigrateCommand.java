package io.turnstile.cli;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.subscriber.migration.Cutover;
import io.turnstile.subscriber.migration.CutoverOptions;
import io.turnstile.subscriber.migration.Migration;
import io.turnstile.subscriber.migration.MigrationCheck;
import io.turnstile.subscriber.migration.MigrationException;
import io.turnstile.subscriber.migration.MigrationStart;
import io.turnstile.subscriber.source.ConnectionString;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code turnstile migrate}. */
@Command(
    name = "migrate",
    description = "Move a running PostgreSQL database to Turnstile, or back.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class MigrateCommand {
  private static final Duration MAX_PAUSE = Duration.ofHours(1);
  private static final Duration MAX_TIMEOUT = Duration.ofDays(30);

  /** They have passwords, so neither picocli nor {@link OptionDefaults} may quote them. */
  static final class Databases {
    @Option(
        names = "--source",
        paramLabel = "CONNECTION",
        description =
            "PostgreSQL, as a connection string that the nodes can use too. Default: TURNSTILE_SOURCE.")
    private @Nullable String source;

    @Option(
        names = "--target",
        paramLabel = "CONNECTION",
        description = "Turnstile, as an administrator. Default: TURNSTILE_TARGET.")
    private @Nullable String target;

    ConnectionString getSource() {
      return parseConnection("source", source);
    }

    ConnectionString getTarget() {
      return parseConnection("target", target);
    }
  }

  @Spec private CommandSpec spec;

  @Command(name = "check", description = "List all that would stop the migration. Changes nothing.")
  void checkMigration(@Mixin Databases databases) {
    runCommand(databases, migration -> new MigrationCheck(migration).checkMigration());
  }

  @Command(
      name = "start",
      description =
          "Create the schema, copy the rows and follow the changes. Shows the progress until Turnstile has caught up.")
  void startMigration(@Mixin Databases databases) {
    runCommand(databases, migration -> new MigrationStart(migration).startMigration());
  }

  @Command(
      name = "cutover",
      description =
          "Compare all rows, stop PostgreSQL's writes, advance the sequences, and let Turnstile accept writes.")
  void moveWrites(
      @Mixin Databases databases,
      @Option(
              names = "--reverse",
              arity = "0..1",
              fallbackValue = "",
              paramLabel = "CONNECTION",
              description =
                  "Let PostgreSQL follow Turnstile afterwards, through this connection string or --target.")
          @Nullable String reverse,
      @Option(
              names = "--back",
              fallbackValue = "true",
              description = "Return to PostgreSQL, after a cutover with --reverse.")
          boolean isBack,
      @Option(
              names = "--skip-comparison",
              fallbackValue = "true",
              description = "Do not compare the rows.")
          boolean shouldSkipComparison,
      @Option(
              names = "--max-pause",
              defaultValue = "10s",
              paramLabel = "DURATION",
              description = "Abandon the cutover if writes are stopped for longer. Default: 10s.")
          Duration maxPause,
      @Option(
              names = "--timeout",
              defaultValue = "10m",
              paramLabel = "DURATION",
              description = "How long to wait for the stream before the pause. Default: 10m.")
          Duration timeout) {
    if (isBack && reverse != null) {
      throw new CommandException(ExitCode.INVALID_ARGUMENTS, "--back excludes --reverse");
    }
    Options.checkRange("--max-pause (ms)", maxPause.toMillis(), 1, MAX_PAUSE.toMillis());
    Options.checkRange("--timeout (ms)", timeout.toMillis(), 1, MAX_TIMEOUT.toMillis());
    var options = new CutoverOptions(maxPause, timeout, !shouldSkipComparison);
    Optional<ConnectionString> reverseAddress =
        Optional.ofNullable(reverse)
            .map(text -> text.isEmpty() ? databases.getTarget() : parseConnection("reverse", text));
    runCommand(
        databases,
        isBack
            ? migration -> Cutover.moveToPostgres(migration, options)
            : migration -> Cutover.moveToTurnstile(migration, options, reverseAddress));
  }

  private static ConnectionString parseConnection(String name, @Nullable String argument) {
    String text =
        argument != null ? argument : System.getenv("TURNSTILE_" + name.toUpperCase(Locale.ROOT));
    if (text == null) {
      throw new CommandException(
          ExitCode.INVALID_ARGUMENTS, "Missing required option: '--" + name + "=CONNECTION'");
    }
    try {
      return ConnectionString.parse(text);
    } catch (SqlException e) {
      throw new CommandException(ExitCode.INVALID_ARGUMENTS, "--" + name + ": " + e.getMessage());
    }
  }

  private void runCommand(Databases databases, Consumer<Migration> command) {
    try (var migration =
        new Migration(databases.getSource(), databases.getTarget(), spec.commandLine().getOut())) {
      command.accept(migration);
    } catch (SqlException e) {
      String hint = e.getFields().get(SqlException.Field.HINT);
      throw new CommandException(
          e.getState() == SqlState.CONNECTION_FAILURE
              ? ExitCode.CONNECTION_FAILURE
              : ExitCode.FAILURE,
          e.getMessage() + (hint == null ? "" : ". " + hint));
    } catch (MigrationException e) {
      throw new CommandException(
          switch (e.getKind()) {
            case FAILURE -> ExitCode.FAILURE;
            case TIMEOUT -> ExitCode.TIMEOUT;
            case MISMATCH -> ExitCode.MISMATCH;
          },
          e.getMessage());
    }
  }
}
