package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.sql.access.ScramVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PgUserTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"alice VERIFIER admin", "'VERIFIER' admin alice", "VERIFIER alice admin"})
  void omitsTheVerifierOfAMalformedLineFromTheError(String line) throws IOException {
    String verifier = ScramVerifier.create("password").format();
    Path file = Files.writeString(directory.resolve("users"), line.replace("VERIFIER", verifier));
    assertThatThrownBy(() -> PgUser.parseFile(file))
        .hasMessageContaining("line 1")
        .hasMessageNotContaining(verifier.substring(verifier.lastIndexOf(':')));
  }
}
