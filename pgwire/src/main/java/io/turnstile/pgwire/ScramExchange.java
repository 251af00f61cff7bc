package io.turnstile.pgwire;

import io.turnstile.sql.access.ScramVerifier;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The server's side of one SCRAM-SHA-256 exchange. */
final class ScramExchange {
  static final String MECHANISM = "SCRAM-SHA-256";

  /** Proves that the client sees this server's certificate, and not that of an intermediary. */
  static final String BOUND_MECHANISM = "SCRAM-SHA-256-PLUS";

  private static final int NONCE_SIZE_BYTES = 18;

  /** The user name in this message is ignored; the startup message has named the user. */
  private static final Pattern CLIENT_FIRST =
      Pattern.compile("((?:[ny]|p=tls-server-end-point),,)(n=[^,]*,r=([!-+\\--~]+)(?:,.*)?)");

  private static final Pattern CLIENT_FINAL =
      Pattern.compile("(c=([^,]+),r=([^,]+)(?:,.*)?),p=([A-Za-z0-9+/]{43}=)");

  private final ScramVerifier verifier;
  private final String expectedChannelBinding;
  private final String clientFirstBare;
  private final String nonce;

  /** {@code channelBinding} is present if the server has offered {@link #BOUND_MECHANISM}. */
  ScramExchange(
      ScramVerifier verifier,
      String mechanism,
      Optional<byte[]> channelBinding,
      String clientFirstMessage) {
    Matcher matcher = matchMessage(CLIENT_FIRST, clientFirstMessage);
    this.verifier = verifier;
    String header = matcher.group(1);
    boolean isBound = mechanism.equals(BOUND_MECHANISM);
    // With "y", the client says that it saw no offer, so someone has removed it.
    if (isBound != header.startsWith("p")
        || (header.startsWith("y") && channelBinding.isPresent())) {
      throw Message.createViolation("SCRAM channel binding negotiation error");
    }
    var binding = new ByteArrayOutputStream();
    binding.writeBytes(header.getBytes(StandardCharsets.UTF_8));
    if (isBound) {
      binding.writeBytes(channelBinding.orElseThrow());
    }
    expectedChannelBinding = ScramVerifier.encodeBase64(binding.toByteArray());
    clientFirstBare = matcher.group(2);
    nonce =
        matcher.group(3)
            + ScramVerifier.encodeBase64(ScramVerifier.generateBytes(NONCE_SIZE_BYTES));
  }

  String getServerFirstMessage() {
    return verifier.formatServerFirstMessage(nonce);
  }

  /** Returns the server's final message, or empty if the password is wrong. */
  Optional<String> verifyClientFinalMessage(String message) {
    Matcher matcher = matchMessage(CLIENT_FINAL, message);
    if (!matcher.group(2).equals(expectedChannelBinding) || !matcher.group(3).equals(nonce)) {
      throw Message.createViolation("SCRAM nonce or channel binding does not match");
    }
    String authMessage = clientFirstBare + "," + getServerFirstMessage() + "," + matcher.group(1);
    return verifier
        .verifyProof(authMessage, Base64.getDecoder().decode(matcher.group(4)))
        .map(signature -> "v=" + ScramVerifier.encodeBase64(signature));
  }

  private static Matcher matchMessage(Pattern pattern, String message) {
    Matcher matcher = pattern.matcher(message);
    if (!matcher.matches()) {
      throw Message.createViolation("malformed SCRAM message");
    }
    return matcher;
  }
}
