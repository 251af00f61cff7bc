package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.sql.access.ScramVerifier;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class ScramTest {
  private static final String WRONG_PROOF = ScramVerifier.encodeBase64(new byte[32]);
  private final ScramVerifier verifier = ScramVerifier.create("correct password");

  @Test
  void parsedVerifierMatchesOnlyItsPassword() {
    ScramVerifier parsed = ScramVerifier.parse(verifier.format());
    assertThat(parsed.matches("correct password")).isTrue();
    assertThat(parsed.matches("Correct password")).isFalse();
    assertThat(parsed.matches("")).isFalse();
  }

  @Test
  void refusesAWrongProofNonceOrChannelBinding() {
    var exchange =
        new ScramExchange(verifier, ScramExchange.MECHANISM, Optional.empty(), "n,,n=,r=abc");
    String nonce = exchange.getServerFirstMessage().split(",", -1)[0];
    assertThat(exchange.verifyClientFinalMessage("c=biws," + nonce + ",p=" + WRONG_PROOF))
        .isEmpty();
    assertThatThrownBy(() -> exchange.verifyClientFinalMessage("c=biws,r=abc,p=" + WRONG_PROOF))
        .hasMessageContaining("nonce");
    assertThatThrownBy(
            () -> exchange.verifyClientFinalMessage("c=eSws," + nonce + ",p=" + WRONG_PROOF))
        .hasMessageContaining("binding");
    assertThatThrownBy(
            () ->
                new ScramExchange(
                    verifier, ScramExchange.MECHANISM, Optional.empty(), "p=tls-unique,,n=,r=abc"))
        .hasMessageContaining("malformed");
  }

  @Test
  void refusesADowngradeAndTheBindingOfAnotherCertificate() {
    Optional<byte[]> binding = Optional.of(new byte[] {1});
    String boundMessage = "p=tls-server-end-point,,n=,r=abc";
    assertThatThrownBy(
            () -> new ScramExchange(verifier, ScramExchange.MECHANISM, binding, "y,,n=,r=abc"))
        .hasMessageContaining("negotiation");
    assertThatThrownBy(
            () ->
                new ScramExchange(verifier, ScramExchange.BOUND_MECHANISM, binding, "n,,n=,r=abc"))
        .hasMessageContaining("negotiation");
    assertThatThrownBy(
            () -> new ScramExchange(verifier, ScramExchange.MECHANISM, binding, boundMessage))
        .hasMessageContaining("negotiation");
    var exchange =
        new ScramExchange(verifier, ScramExchange.BOUND_MECHANISM, binding, boundMessage);
    String nonce = exchange.getServerFirstMessage().split(",", -1)[0];
    String otherBinding =
        ScramVerifier.encodeBase64("p=tls-server-end-point,,\2".getBytes(StandardCharsets.UTF_8));
    assertThatThrownBy(
            () ->
                exchange.verifyClientFinalMessage(
                    "c=" + otherBinding + "," + nonce + ",p=" + WRONG_PROOF))
        .hasMessageContaining("does not match");
  }
}
