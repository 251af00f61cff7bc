package io.turnstile.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.TestCluster.CommandResult;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The real build of the previous release. A test is skipped if the git history lacks it. */
public final class PreviousRelease {
  public static final String NAME = "0.4.0";

  private static final Path BUILD_SCRIPT = Path.of("../bin/build-previous-release");
  private static final int MISSING_HISTORY_EXIT_CODE = 3;

  private PreviousRelease() {}

  /** Builds the release on first use. */
  public static Path getLauncher() throws Exception {
    CommandResult result = TestCluster.runProcess(new ProcessBuilder(BUILD_SCRIPT.toString()));
    assumeTrue(result.exitCode() != MISSING_HISTORY_EXIT_CODE, result.output());
    return Path.of(result.assertSuccess().lines().toList().getLast());
  }

  /** A cluster whose first node starts with these options has the previous cluster version. */
  public static NodeOptions createNodeOptions(String... startFlags) throws Exception {
    return new NodeOptions(List.of(startFlags), List.of(), Map.of(), Optional.of(getLauncher()));
  }

  /** Makes {@code builder}, a command of the current build, run the previous release instead. */
  public static ProcessBuilder replaceLauncher(ProcessBuilder builder) throws Exception {
    builder.command().set(0, getLauncher().toString());
    return builder;
  }
}
