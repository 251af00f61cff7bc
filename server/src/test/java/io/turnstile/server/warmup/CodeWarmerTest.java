package io.turnstile.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.join.JoinStatus;
import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.join.JoinStatus.State;
import io.turnstile.pgwire.PgSecurity;
import io.turnstile.runtime.SystemEnvironment;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.server.SecretsGenerator;
import io.turnstile.server.security.NodeSecrets;
import io.turnstile.snapshot.CopyLimit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CodeWarmerTest {
  private static final long MIB = 1 << 20;

  @AutoClose private final SystemEnvironment environment = new SystemEnvironment();
  @TempDir Path directory;

  @Test
  void runsEveryStatementOverTlsAndDeletesItsFiles() throws Exception {
    SecretsGenerator.createSecrets(directory.resolve("secrets"), List.of());
    var secrets = new NodeSecrets(new SecretsDirectory(directory.resolve("secrets")));
    secrets.start(environment, () -> {});
    var warmer =
        new CodeWarmer(
            environment,
            directory,
            Optional.<PgSecurity>of(secrets),
            new WarmUpGate(() -> createSample(State.RECOVERING, 1000, 0, 0, true)));

    assertThat(warmer.runRounds(12)).isEqualTo(12);
    assertThat(environment.getDisk().listDirectory(directory, "warm-up.*")).isEmpty();
  }

  @Test
  void deletesOnlyTheDirectoryOfAnInterruptedWarmUp() throws IOException {
    Path operatorFile =
        Files.createFile(Files.createDirectory(directory.resolve("warm-up")).resolve("notes"));
    Path scratchDirectory = Files.createDirectory(directory.resolve("warm-up-" + new UUID(1, 1)));
    new CodeWarmer(
            environment,
            directory,
            Optional.empty(),
            new WarmUpGate(() -> createSample(State.SERVING, 1000, 0, 0, true)))
        .warmUp();

    assertThat(operatorFile).exists();
    assertThat(scratchDirectory).doesNotExist();
  }

  @Test
  void stopsWhenTheNodeServesClients() throws InterruptedException {
    assertThat(new WarmUpGate(() -> createSample(State.SERVING, 1000, 0, 0, true)).waitUntilOpen())
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "JOINING, 1000, 200, 0.5, true",
    "JOINING, 1000, 200, 0.7, false",
    "JOINING, 1000, 201, 0.5, false",
    "JOINING, 1000, 0, 0.5, false",
    "RECOVERING, 1000, 0, 0.5, true",
    "SERVING, 1000, 0, 0.5, true",
    "SERVING, 127, 0, 0.5, false"
  })
  void runsOnlyOnIdleProcessors(
      State state, long mebibytes, long mebibytesPerSecond, double cpuLoad, boolean isExpected) {
    assertThat(
            WarmUpGate.isOpen(createSample(state, mebibytes, mebibytesPerSecond, cpuLoad, false)))
        .isEqualTo(isExpected);
  }

  private static WarmUpGate.Sample createSample(
      State state, long mebibytes, long mebibytesPerSecond, double cpuLoad, boolean hasClients) {
    long copyBytes = state == State.JOINING ? mebibytes * MIB : 0;
    var status =
        new JoinStatus(
            2,
            state,
            Phase.COPYING,
            0,
            16,
            0,
            0,
            copyBytes,
            0,
            mebibytesPerSecond * MIB,
            CopyLimit.NONE,
            "",
            List.of(),
            0,
            0,
            0,
            0,
            "",
            Map.of());
    return new WarmUpGate.Sample(status, mebibytes * MIB - copyBytes, cpuLoad, hasClients);
  }
}
