package io.turnstile.sql.access;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/** What a server stores for SCRAM-SHA-256 (RFC 5802, RFC 7677), in PostgreSQL's text format. */
public final class ScramVerifier {
  private static final int ITERATION_COUNT = 4096;
  private static final int SALT_SIZE_BYTES = 16;
  private static final int KEY_SIZE_BYTES = 32;
  private static final Pattern FORMAT =
      Pattern.compile("SCRAM-SHA-256\\$([1-9][0-9]{0,7}):([^$]+)\\$([^:]{43}=):([^:]{43}=)");
  private static final SecureRandom RANDOM = new SecureRandom();

  private final int iterationCount;
  private final byte[] salt;
  private final byte[] storedKey;
  private final byte[] serverKey;

  private ScramVerifier(int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
    this.iterationCount = iterationCount;
    this.salt = salt;
    this.storedKey = storedKey;
    this.serverKey = serverKey;
  }

  /** Creates a verifier. The password is printable ASCII, which SASLprep leaves unchanged. */
  public static ScramVerifier create(String password) {
    if (!password.matches("[ -~]+")) {
      throw new IllegalArgumentException("a password must consist of printable ASCII characters");
    }
    return derive(password, generateBytes(SALT_SIZE_BYTES), ITERATION_COUNT);
  }

  public static ScramVerifier parse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected SCRAM-SHA-256$ITERATIONS:SALT$STORED_KEY:SERVER_KEY");
    }
    Base64.Decoder decoder = Base64.getDecoder();
    return new ScramVerifier(
        Integer.parseInt(matcher.group(1)),
        decoder.decode(matcher.group(2)),
        decoder.decode(matcher.group(3)),
        decoder.decode(matcher.group(4)));
  }

  /**
   * Returns a verifier that no password matches, with a salt that is stable for {@code userName}.
   */
  public static ScramVerifier createUnmatchable(byte[] secret, String userName) {
    byte[] salt = Arrays.copyOf(computeHmac(secret, userName), SALT_SIZE_BYTES);
    return new ScramVerifier(
        ITERATION_COUNT, salt, generateBytes(KEY_SIZE_BYTES), generateBytes(KEY_SIZE_BYTES));
  }

  public static byte[] generateBytes(int count) {
    byte[] bytes = new byte[count];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  public static String encodeBase64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  public String format() {
    return "SCRAM-SHA-256$"
        + iterationCount
        + ":"
        + encodeBase64(salt)
        + "$"
        + encodeBase64(storedKey)
        + ":"
        + encodeBase64(serverKey);
  }

  public boolean matches(String password) {
    return MessageDigest.isEqual(storedKey, derive(password, salt, iterationCount).storedKey);
  }

  public String formatServerFirstMessage(String nonce) {
    return "r=" + nonce + ",s=" + encodeBase64(salt) + ",i=" + iterationCount;
  }

  /** Returns the server's signature if {@code proof} is valid for {@code authMessage}. */
  public Optional<byte[]> verifyProof(String authMessage, byte[] proof) {
    byte[] clientKey = computeHmac(storedKey, authMessage);
    if (proof.length != clientKey.length) {
      return Optional.empty();
    }
    for (int index = 0; index < clientKey.length; index++) {
      clientKey[index] = (byte) (clientKey[index] ^ proof[index]);
    }
    return MessageDigest.isEqual(computeHash(clientKey), storedKey)
        ? Optional.of(computeHmac(serverKey, authMessage))
        : Optional.empty();
  }

  private static ScramVerifier derive(String password, byte[] salt, int iterationCount) {
    try {
      var specification =
          new PBEKeySpec(password.toCharArray(), salt, iterationCount, 8 * KEY_SIZE_BYTES);
      byte[] saltedPassword =
          SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
              .generateSecret(specification)
              .getEncoded();
      return new ScramVerifier(
          iterationCount,
          salt,
          computeHash(computeHmac(saltedPassword, "Client Key")),
          computeHmac(saltedPassword, "Server Key"));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK lacks PBKDF2WithHmacSHA256", exception);
    }
  }

  private static byte[] computeHmac(byte[] key, String message) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, "HmacSHA256"));
      return mac.doFinal(message.getBytes(StandardCharsets.UTF_8));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK lacks HmacSHA256", exception);
    }
  }

  private static byte[] computeHash(byte[] bytes) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(bytes);
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK lacks SHA-256", exception);
    }
  }
}
