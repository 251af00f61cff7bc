package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.LAUNCHER;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.TestCluster.CommandResult;
import io.turnstile.server.MemoryPlan;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

@Execution(ExecutionMode.CONCURRENT)
final class StartOptionsTest {

  @RegisterExtension final TestCluster testCluster = new TestCluster();
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "--memory, lots",
    "--memory, 1MiB",
    "--memory, 999999999999999TiB",
    "--shards, 0",
    "--listen, nowhere",
    "--advertise, 0.0.0.0:7432",
    "--max-copy-rate, 0",
    "--log-retention, -1",
    "--secrets-dir, conflicting",
    "--config, missing",
    "--state-dir, ''",
  })
  void invalidValueNamesItsOption(String option, String value) {
    CommandResult result =
        TestCluster.runCommand(
            "start", "--data-dir=" + directory, "--bootstrap", "--insecure", option + "=" + value);
    assertThat(result.exitCode()).isEqualTo(ExitCode.INVALID_ARGUMENTS);
    assertThat(result.output()).contains(option);
  }

  @Test
  void refusesToStartWithoutASecurityChoice() {
    assertThat(TestCluster.runCommand("start", "--data-dir=" + directory, "--bootstrap").output())
        .contains("--secrets-dir", "--insecure");
  }

  @Test
  void flagStaysSetIfTheFileSetsItToo() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("node.properties"),
            "never-vote=true\ninsecure=true\nbootstrap=false\n");
    CommandSpec start =
        TurnstileCommand.createCommandLine()
            .parseArgs(
                "start",
                "--data-dir=" + directory,
                "--config=" + file,
                "--never-vote",
                "--insecure",
                "--bootstrap")
            .subcommand()
            .commandSpec();
    for (String name : List.of("--never-vote", "--insecure", "--bootstrap")) {
      assertThat(start.findOption(name).<Boolean>getValue()).as(name).isTrue();
    }
    assertThat(listOptions(start.root()))
        .filteredOn(
            option -> option.typeInfo().isBoolean() && !option.usageHelp() && !option.versionHelp())
        .isNotEmpty()
        .allMatch(option -> option.fallbackValue().equals("true"));
  }

  private static List<OptionSpec> listOptions(CommandSpec command) {
    List<OptionSpec> options = new ArrayList<>(command.options());
    command
        .subcommands()
        .values()
        .forEach(child -> options.addAll(listOptions(child.getCommandSpec())));
    return options;
  }

  @Test
  void flagOverridesEnvironmentWhichOverridesFile() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("node.properties"),
            "data-dir=" + directory + "\nbootstrap=true\ninsecure=true\nshards=-1\n");
    var builder = new ProcessBuilder(LAUNCHER, "start", "--config", file.toString());
    assertThat(TestCluster.runProcess(builder).output()).contains("'--shards': -1 is not");
    builder.environment().put("TURNSTILE_SHARDS", "-2");
    assertThat(TestCluster.runProcess(builder).output()).contains("'--shards': -2 is not");
    builder.command().add("--shards=-3");
    assertThat(TestCluster.runProcess(builder).output()).contains("'--shards': -3 is not");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "memory 600MiB\n",
        "\uFEFFmemory=600MiB\r\n",
        "zone=a\rmemory=600MiB\r",
        "memory : 6\\\n  00MiB \r\n",
        "memory=600MiB\nzone=a\\\nmemory=8GiB\n"
      })
  void heapSizeFollowsEverySyntaxOfTheFile(String contents) throws Exception {
    Path file = Files.writeString(directory.resolve("node.properties"), contents);
    var builder = new ProcessBuilder(LAUNCHER, "start", "--config", file.toString(), "--help");
    assertThat(readHeapMebibytes(builder)).isEqualTo(300);
  }

  @Test
  void heapSizeFollowsTheSourceWithPrecedence() throws Exception {
    Path file = Files.writeString(directory.resolve("node.properties"), "memory=400MiB");
    var builder = new ProcessBuilder(LAUNCHER, "start", "--help");
    builder.environment().put("TURNSTILE_CONFIG", file.toString());
    assertThat(readHeapMebibytes(builder)).isEqualTo(200);
    builder.environment().put("TURNSTILE_MEMORY", "1536m");
    assertThat(readHeapMebibytes(builder)).isEqualTo(540);
    builder.command().addAll(List.of("--memory=1TiB", "--memory", "800MiB"));
    assertThat(readHeapMebibytes(builder)).isEqualTo(400);
  }

  @Test
  void defaultMemoryOfASmallContainerIsTheMinimum() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var builder =
        new ProcessBuilder(
            java,
            "-XX:MaxRAM=512m",
            "-XX:MaxRAMPercentage=100",
            "-XX:+UseSerialGC",
            "-cp",
            System.getProperty("java.class.path"),
            JvmOptions.class.getName());
    assertThat(TestCluster.runProcess(builder).output())
        .contains(JvmOptions.MEMORY_PROPERTY + "=" + MemoryPlan.MIN_TOTAL_BYTES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"LANG", "LC_ALL"})
  void disablesTranslationOfSystemErrorsAndKeepsTheEncoding(String variable) throws Exception {
    Files.writeString(directory.resolve("release"), "JAVA_VERSION=\"25\"\n");
    Path java = Files.createDirectory(directory.resolve("bin")).resolve("java");
    assertThat(
            Files.writeString(java, "#!/bin/sh\nlocale | tr -d '\"'\n")
                .toFile()
                .setExecutable(true))
        .isTrue();
    var builder = new ProcessBuilder(LAUNCHER, "--version");
    builder.environment().keySet().removeIf(name -> name.startsWith("LC_"));
    builder.environment().put("JAVA_HOME", directory.toString());
    builder.environment().put(variable, "C.UTF-8");
    assertThat(TestCluster.runProcess(builder).output().lines())
        .contains("LC_MESSAGES=C", "LC_CTYPE=C.UTF-8");
  }

  private static long readHeapMebibytes(ProcessBuilder builder) throws Exception {
    builder.environment().put("TURNSTILE_JAVA_OPTS", "-XX:+PrintFlagsFinal");
    String output = TestCluster.runProcess(builder).output();
    Matcher matcher = Pattern.compile(" MaxHeapSize += (\\d+)").matcher(output);
    assertThat(matcher.find()).as(output).isTrue();
    return Long.parseLong(matcher.group(1)) >> 20;
  }

  @Test
  void rejectsAnUnknownOptionInTheFile() throws Exception {
    Path file = Files.writeString(directory.resolve("node.properties"), "memroy=1GiB\n");
    assertThat(TestCluster.runCommand("start", "--config", file.toString()).output())
        .contains("unknown option 'memroy'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '^',
      value = {
        "data-dir= | is empty",
        "data-dir=\"data\" | is quoted",
        "data-dir='data' | is quoted",
        "data-dir=“data” | is quoted",
        "data-dir=data # the SSD | comment",
        "data-dir=# none | comment",
        "data-dir=data; | semicolon",
        "data-dir=data\u00a0 | U+00A0",
        "data-dir=~/data | expanded",
        "data-dir=/srv/${NAME} | expanded",
        "zone=a ; Paris | comment",
        "\uFEFF# A comment | '--shards'",
        "\uFEFFzone=rack#1 | '--shards'",
        "data-dir=/srv/Zoë's data | '--shards'",
      })
  void lineOfTheFileIsReadAsMeantOrRefusedWithTheCause(String line, String expectedMessage)
      throws Exception {
    // No node starts, because the last check refuses the shard count.
    String defaults = line.contains("data-dir") ? "" : "data-dir=data\n";
    Path file =
        Files.writeString(
            directory.resolve("node.properties"), line + "\n" + defaults + "shards=0");
    CommandResult result =
        TestCluster.runCommand("start", "--bootstrap", "--insecure", "--config", file.toString());
    assertThat(result.exitCode()).isEqualTo(ExitCode.INVALID_ARGUMENTS);
    assertThat(result.output()).contains(expectedMessage);
  }

  @Test
  void refusesAPortOrADataDirectoryThatIsInUse() throws Exception {
    LocalCluster cluster = testCluster.start(1);
    LocalNode running = cluster.getNode(0);
    LocalNode unused = cluster.planNode(1);
    var builder =
        new ProcessBuilder(
            LAUNCHER,
            "start",
            "--insecure",
            "--bootstrap",
            "--memory=512MiB",
            "--data-dir=" + running.getDataDirectory(),
            "--listen=" + unused.getPeerAddress(),
            "--sql-listen=" + unused.getSqlAddress(),
            "--http-listen=" + unused.getHttpAddress());
    assertThat(TestCluster.runProcess(builder))
        .isEqualTo(
            new CommandResult(
                ExitCode.FAILURE,
                "error: --data-dir "
                    + running.getDataDirectory()
                    + " is in use by another node\n"));
    builder.command().add("--sql-listen=" + running.getSqlAddress());
    assertThat(TestCluster.runProcess(builder).output())
        .contains("choose another address with --sql-listen");
  }

  @Test
  void localStartCanBeRepeatedAfterAPortConflict() throws Exception {
    String usedPort = Integer.toString(testCluster.start(1).getSettings().basePort());
    String freePort = Integer.toString(LocalCluster.findFreeBasePort(1));
    var arguments =
        new ArrayList<>(
            List.of(
                "local",
                "start",
                "--dir=" + directory,
                "--nodes=1",
                "--insecure",
                "--base-port",
                usedPort));
    assertThat(TestCluster.runCommand(arguments.toArray(String[]::new)).output())
        .contains("in use", "--base-port");
    arguments.set(arguments.size() - 1, freePort);
    CommandResult result = TestCluster.runCommand(arguments.toArray(String[]::new));
    try (LocalCluster cluster = LocalCluster.open(directory)) {
      assertThat(result.output()).contains("node-0 serving: SQL 127.0.0.1:" + freePort);
      assertThat(TestCluster.runCommand("local", "stop", "--dir=" + directory).exitCode()).isZero();
      assertThat(cluster.getNode(0).isRunning()).isFalse();
    }
  }
}
