package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** No option takes a URL for a relative path. */
final class PathOptionTest {
  private static final String URL = "s3://bucket/friday";

  @TempDir Path directory;

  /** Returns, for each argument that takes a path, a command line that gives it a URL. */
  static Stream<String> listCommandLines() {
    return listCommands(TurnstileCommand.createCommandLine())
        .flatMap(
            command ->
                command.getCommandSpec().args().stream()
                    .filter(PathOptionTest::takesPath)
                    .map(
                        argument ->
                            command.getCommandSpec().qualifiedName()
                                + " "
                                + (argument instanceof OptionSpec option
                                    ? option.longestName() + "="
                                    : "")
                                + URL));
  }

  @Test
  void findsTheOptionsOfMixinsGroupsAndNestedCommands() {
    assertThat(listCommandLines())
        .contains(
            "turnstile backup --secrets-dir=" + URL,
            "turnstile log dump --data-dir=" + URL,
            "turnstile start --config=" + URL);
  }

  @ParameterizedTest
  @MethodSource("listCommandLines")
  void refusesAUrlOnTheCommandLine(String commandLine) {
    assertRefusesUrl(Stream.of(commandLine.split(" ")).skip(1).toArray(String[]::new));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "gs://b",
        "S3A://b",
        " https://host/x",
        "file:/data",
        "file:///data",
        "jdbc:x://host"
      })
  void refusesEveryScheme(String url) {
    assertRefusesUrl("backup", "--output=" + url);
  }

  @ParameterizedTest
  @ValueSource(strings = {"./s3://bucket", "/backups/12:00/log", "friday-12:00", "a/b://c"})
  void acceptsAPathWithAColon(String path) {
    assertThat(Options.parsePath(path)).isEqualTo(Path.of(path));
  }

  @Test
  void refusesAUrlInTheConfigurationFile() throws Exception {
    Path file = Files.writeString(directory.resolve("node.properties"), "data-dir=" + URL);
    assertRefusesUrl("start", "--config=" + file);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TURNSTILE_DATA_DIR", "TURNSTILE_CONFIG"})
  void refusesAUrlInTheEnvironment(String variableName) throws Exception {
    var builder = new ProcessBuilder(TestCluster.LAUNCHER, "start").directory(directory.toFile());
    builder.environment().put(variableName, URL);
    TestCluster.CommandResult result = TestCluster.runProcess(builder);
    assertThat(result.output()).contains("is a URL");
    assertThat(result.exitCode()).isEqualTo(ExitCode.INVALID_ARGUMENTS);
    assertThat(directory).isEmptyDirectory();
  }

  private static void assertRefusesUrl(String... arguments) {
    assertThatThrownBy(() -> TurnstileCommand.createCommandLine().parseArgs(arguments))
        .isInstanceOf(ParameterException.class)
        .hasMessageContaining("is a URL");
  }

  /** The label also finds a path that is declared as a string, and so bypasses the converter. */
  private static boolean takesPath(ArgSpec argument) {
    return Stream.of(argument.auxiliaryTypes()).anyMatch(List.of(Path.class, File.class)::contains)
        || argument.paramLabel().matches("FILE|DIR|DIRECTORY|PATH");
  }

  private static Stream<CommandLine> listCommands(CommandLine command) {
    return Stream.concat(
        Stream.of(command),
        command.getSubcommands().values().stream().flatMap(PathOptionTest::listCommands));
  }
}
