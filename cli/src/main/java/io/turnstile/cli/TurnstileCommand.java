package io.turnstile.cli;

import io.turnstile.backup.BackupException;
import io.turnstile.backup.StorageLocation;
import io.turnstile.cli.backup.BackupCommand;
import io.turnstile.cli.backup.LogCommand;
import io.turnstile.cli.backup.RestoreCommand;
import io.turnstile.cli.bench.BenchCommand;
import io.turnstile.cli.bench.DemoCommand;
import io.turnstile.cli.bench.PrepareCommand;
import io.turnstile.cli.bench.WorkloadCommand;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.Release;
import io.turnstile.runtime.StateFile;
import io.turnstile.runtime.UnsupportedClusterVersionException;
import io.turnstile.server.StartupException;
import io.turnstile.transport.Address;
import io.turnstile.workload.WorkloadException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The root command. Options of type {@link Address} and {@link Duration} need no converter. */
@Command(
    name = "turnstile",
    description = "A replicated multi-writer database that speaks the PostgreSQL protocol.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpWidth = 100,
    versionProvider = TurnstileCommand.VersionProvider.class)
public final class TurnstileCommand {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          StartCommand.class,
          LocalCommand.class,
          NodeCommand.class,
          VerifyCommand.class,
          RecoverCommand.class,
          UpgradeCommand.class,
          MigrateCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          LogCommand.class,
          SecretsCommand.class,
          PrepareCommand.class,
          WorkloadCommand.class,
          BenchCommand.class);

  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"turnstile " + Release.CURRENT.name()};
    }
  }

  private TurnstileCommand() {}

  public static void main(String[] arguments) {

    String name = arguments.length == 0 ? "" : arguments[0];
    // Building the models of all subcommands would delay every start of a node.
    List<Class<?>> selected =
        SUBCOMMANDS.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(name))
            .limit(1)
            .toList();
    System.exit(createCommandLine(selected.isEmpty() ? SUBCOMMANDS : selected).execute(arguments));
  }

  public static CommandLine createCommandLine() {
    return createCommandLine(SUBCOMMANDS);
  }

  private static CommandLine createCommandLine(List<Class<?>> subcommands) {
    var root = new CommandLine(new TurnstileCommand());
    subcommands.forEach(root::addSubcommand);
    return root.registerConverter(Address.class, TurnstileCommand::parseAddress)
        .registerConverter(Path.class, Options::parsePath)
        .registerConverter(StorageLocation.class, TurnstileCommand::parseLocation)
        .registerConverter(Instant.class, Units::parseTime)
        .registerConverter(Duration.class, Units::parseDuration)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setOverwrittenOptionsAllowed(true)
        .setParameterExceptionHandler((exception, _) -> reportInvalidArguments(exception))
        .setExecutionExceptionHandler(TurnstileCommand::reportFailure);
  }

  private static Address parseAddress(String text) {
    try {
      return Address.parse(text.strip());
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException("'" + text + "' is not HOST:PORT");
    }
  }

  private static StorageLocation parseLocation(String text) {
    if (!text.startsWith(StorageLocation.Bucket.SCHEME)) {
      return new StorageLocation.Directory(Options.parsePath(text));
    }
    try {
      return StorageLocation.Bucket.parse(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  private static int reportInvalidArguments(ParameterException exception) {
    CommandLine commandLine = exception.getCommandLine();
    commandLine.getErr().println("error: " + exception.getMessage());
    if (commandLine.getSubcommands().isEmpty()) {
      commandLine
          .getErr()
          .println("See '" + commandLine.getCommandSpec().qualifiedName() + " --help'.");
    } else {
      commandLine.usage(commandLine.getErr());
    }
    return ExitCode.INVALID_ARGUMENTS;
  }

  private static int reportFailure(
      Exception exception, CommandLine commandLine, ParseResult parseResult) throws Exception {
    if (exception instanceof CommandException failure) {
      commandLine.getErr().println("error: " + failure.getMessage());
      return failure.getExitCode();
    }
    if (exception instanceof BackupException failure) {
      commandLine.getErr().println("error: " + failure.getMessage());
      return switch (failure.getKind()) {
        case FAILURE -> ExitCode.FAILURE;
        case INVALID_ARGUMENTS -> ExitCode.INVALID_ARGUMENTS;
        case CONNECTION_FAILURE -> ExitCode.CONNECTION_FAILURE;
        case TIMEOUT -> ExitCode.TIMEOUT;
        case MISMATCH -> ExitCode.MISMATCH;
      };
    }
    if (exception instanceof WorkloadException
        || exception instanceof MalformedDataException
        || exception instanceof StartupException
        || exception instanceof UnsupportedClusterVersionException
        || exception instanceof StateFile.UnsupportedVersionException) {
      commandLine.getErr().println("error: " + exception.getMessage());
      return ExitCode.FAILURE;
    }
    if (exception instanceof IOException || exception instanceof UncheckedIOException) {
      commandLine.getErr().println("error: " + exception);
      return ExitCode.FAILURE;
    }
    throw exception;
  }
}
