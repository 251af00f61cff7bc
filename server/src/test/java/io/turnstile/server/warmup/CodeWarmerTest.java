package io.turnstile.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.pgwire.PgSecurity;
import io.turnstile.runtime.SystemEnvironment;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.server.SecretsGenerator;
import io.turnstile.server.security.NodeSecrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
        new CodeWarmer(environment, directory, Optional.<PgSecurity>of(secrets), createGate(false));

    assertThat(warmer.runRounds(12)).isEqualTo(12);
    assertThat(environment.getDisk().listDirectory(directory, "warm-up.*")).isEmpty();
  }

  @Test
  void failedWarmUpDoesNotDelayReadiness() throws IOException {
    Path regularFile = Files.createFile(directory.resolve("file"));
    var gate = new WarmUpGate(() -> new WarmUpGate.Sample(1000 * MIB, false), () -> 0);
    assertThat(gate.findNotReadyReason()).isPresent();

    new CodeWarmer(environment, regularFile, Optional.empty(), gate).warmUp();

    assertThat(gate.findNotReadyReason()).isEmpty();
  }

  @Test
  void deletesOnlyTheDirectoryOfAnInterruptedWarmUp() throws IOException {
    Path operatorFile =
        Files.createFile(Files.createDirectory(directory.resolve("warm-up")).resolve("notes"));
    Path scratchDirectory = Files.createDirectory(directory.resolve("warm-up-" + new UUID(1, 1)));
    new CodeWarmer(environment, directory, Optional.empty(), createGate(true)).warmUp();

    assertThat(operatorFile).exists();
    assertThat(scratchDirectory).doesNotExist();
  }

  private static WarmUpGate createGate(boolean isObsolete) {
    return new WarmUpGate(() -> new WarmUpGate.Sample(1000 * MIB, isObsolete), System::nanoTime);
  }
}
