package io.turnstile.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.pgwire.PgUser;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.server.SecretsGenerator;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeSecretsTest {
  final Simulation simulation = new Simulation(1);
  final SimulatedProcess process =
      new SimulatedProcess(simulation, "node", new SimulatedDisk(simulation));

  @Test
  void startsWithAnExpiredCertificateAndReloadsOnlyUsableFiles(@TempDir Path parent)
      throws IOException {
    SecretsDirectory directory =
        SecretsGenerator.createSecrets(parent.resolve("secrets"), List.of());
    Instant expiry =
        SecretsDirectory.readCertificates(directory.getCaCertificateFile())
            .getFirst()
            .getNotAfter()
            .toInstant();
    setTime(expiry.plusSeconds(60));
    var reloadCount = new AtomicInteger();
    var secrets = new NodeSecrets(directory);
    secrets.start(process, reloadCount::incrementAndGet);
    assertThat(secrets.getExpiry()).isEqualTo(expiry);

    Files.writeString(directory.getNodeCertificateFile(), "\n", StandardOpenOption.APPEND);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(secrets.hasReloadFailed()).isTrue();
    assertThat(reloadCount).hasValue(0);
    setTime(expiry.minusSeconds(60));
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(secrets.hasReloadFailed()).isFalse();
    assertThat(reloadCount).hasValue(1);

    Files.writeString(directory.getUsersFile(), "");
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(secrets.hasReloadFailed()).isTrue();
    assertThat(secrets.getUsers()).hasSize(3);
  }

  @Test
  void readsUsersAsEditorsSaveThem(@TempDir Path parent) throws IOException {
    SecretsDirectory directory =
        SecretsGenerator.createSecrets(parent.resolve("secrets"), List.of());
    Path file = directory.getUsersFile();
    List<String> expectedLines = directory.readUsers().stream().map(PgUser::format).toList();
    String text = String.join("\n", expectedLines);
    for (String variant :
        List.of(
            "\uFEFF" + text,
            "\uFEFF# Users\n" + text,
            text.replace("\n", " # A comment\r\n"),
            text.replace(" ", "\u00a0\t"))) {
      Files.writeString(file, variant);
      assertThat(directory.readUsers()).map(PgUser::format).isEqualTo(expectedLines);
    }

    Files.writeString(file, text.replaceFirst("\\w+", "\"$0\""));
    assertThatThrownBy(directory::readUsers).hasMessageContainingAll("line 1", "quotation mark");
    Files.writeString(file, text, StandardCharsets.UTF_16);
    assertThatThrownBy(directory::readUsers).hasMessageContainingAll(file.toString(), "UTF-8");
  }

  void setTime(Instant time) {
    process.stepClock(
        Duration.between(Instant.EPOCH.plus(process.getEpochMicros(), ChronoUnit.MICROS), time));
  }
}
