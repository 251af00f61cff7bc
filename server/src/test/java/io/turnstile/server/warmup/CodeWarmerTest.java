package io.turnstile.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.join.JoinStatus;
import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.join.snapshot.CopyLimit;
import io.turnstile.pgwire.PgSecurity;
import io.turnstile.runtime.SystemEnvironment;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.server.SecretsGenerator;
import io.turnstile.server.security.NodeSecrets;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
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
  void runsEveryStatementOverTlsAndDeletesItsFiles() throws IOException, SQLException {
    SecretsGenerator.createSecrets(directory.resolve("secrets"), List.of());
    var secrets = new NodeSecrets(new SecretsDirectory(directory.resolve("secrets")));
    secrets.start(environment, () -> {});
    var warmer =
        new CodeWarmer(
            environment,
            directory,
            Optional.<PgSecurity>of(secrets),
            () -> createStatus(Phase.COPYING, 0, 0, ""));

    assertThat(warmer.runRounds(12)).isEqualTo(12);
    assertThat(directory.resolve("warm-up")).doesNotExist();
  }

  @Test
  void stopsWhenTheNodeServes() throws IOException, SQLException {
    var checkCount = new AtomicInteger();
    var warmer =
        new CodeWarmer(
            environment,
            directory,
            Optional.empty(),
            () ->
                createStatus(
                    checkCount.incrementAndGet() > 3 ? Phase.SERVING : Phase.COPYING, 0, 0, ""));

    assertThat(warmer.runRounds(12)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({
    "1000, 200, '', true",
    "1000, 201, '', false",
    "1000, 0, '', false",
    "127, 1, '', false",
    "1000, 1, the disk is full, false"
  })
  void startsOnlyDuringLongCopy(
      long remainingMebibytes, long mebibytesPerSecond, String waitReason, boolean isExpected) {
    JoinStatus status =
        createStatus(Phase.COPYING, remainingMebibytes * MIB, mebibytesPerSecond * MIB, waitReason);
    assertThat(CodeWarmer.isCopyLong(status)).isEqualTo(isExpected);
  }

  private static JoinStatus createStatus(
      Phase phase, long remainingBytes, long bytesPerSecond, String waitReason) {
    return new JoinStatus(
        2,
        JoinStatus.State.JOINING,
        phase,
        0,
        16,
        MIB,
        0,
        MIB + remainingBytes,
        0,
        bytesPerSecond,
        CopyLimit.NONE,
        waitReason,
        List.of(),
        0,
        0,
        0,
        0,
        "",
        Map.of());
  }
}
