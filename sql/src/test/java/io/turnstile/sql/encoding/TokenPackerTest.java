package io.turnstile.sql.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class TokenPackerTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final String UUID_TEXT = "00112233-4455-6677-8899-aabbccddeeff";
  private static final List<String> SEPARATORS =
      List.of("", "", " ", "-", "_", "/", "+", "=", "\",\"", "é", "\uFFFF", "😀", "a", "F", "7");

  @Test
  void storesEachAlphabetInItsDocumentedFormat() {
    assertFormat("0123456789abcdef0", "ff f811 0123456789abcdef00");
    assertFormat("x0123456789ABCDEF", "ff 78 f910 0123456789abcdef");
    assertFormat("ABCDabcd0123+/+/A=", "ff fa11 3d 00108369b71dd35db7fbffbf00");
    assertFormat("ABCDabcd0123-_-_", "ff fb10 00108369b71dd35db7fbffbf");
    assertFormat("id_" + UUID_TEXT, "ff 69645f fc24 00112233445566778899aabbccddeeff");
    assertFormat(UUID_TEXT.toUpperCase(Locale.ROOT), "ff fd24 00112233445566778899aabbccddeeff");
  }

  @Test
  void storesTheBitsOfTheLastTokenFirst() {
    assertFormat(
        "[0123456789abcdef,fedcba9876543210]",
        "ff 5b f810 2c f810 5d fedcba9876543210 0123456789abcdef");
  }

  @Test
  void leavesTextWithoutRandomTokensUnchanged() {
    for (String text :
        List.of(
            "",
            "0123456789abcde",
            "1234567890123456789012345",
            "a".repeat(100),
            "AbstractSingletonProxyFactoryBean2",
            "/usr/share/doc/postgresql-15/README",
            "Größe und Maße in Zentimetern",
            UUID_TEXT.repeat(1000))) {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      assertThat(TokenPacker.packText(bytes)).as(text).isEqualTo(bytes);
    }
  }

  @Test
  void restoresRandomMixturesOfTokensAndNeverGrows() {
    var random = new SplittableRandom(1);
    long textBytes = 0;
    long storedBytes = 0;
    for (int count = 0; count < 50_000; count++) {
      var builder = new StringBuilder();
      for (int remainingCount = random.nextInt(6); remainingCount >= 0; remainingCount--) {
        builder.append(generateToken(random));
        builder.append(SEPARATORS.get(random.nextInt(SEPARATORS.size())));
      }
      String text = builder.toString();
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      byte[] stored = TokenPacker.packText(bytes);
      assertThat(TokenPacker.unpackText(stored)).isEqualTo(text);
      assertThat(stored.length).as(text).isLessThanOrEqualTo(bytes.length);
      textBytes += bytes.length;
      storedBytes += stored.length;
    }
    assertThat(storedBytes).isLessThan(textBytes * 4 / 5);
  }

  @Test
  void restoresTheLongestTextsOfOneToken() {
    byte[] bytes = new byte[12 << 10];
    new SplittableRandom(2).nextBytes(bytes);
    for (String text :
        List.of(Base64.getEncoder().encodeToString(bytes), HEX.formatHex(bytes, 0, 8 << 10))) {
      byte[] stored = TokenPacker.packText(text.getBytes(StandardCharsets.UTF_8));
      assertThat(stored.length).isLessThan(text.length() * 4 / 5);
      assertThat(TokenPacker.unpackText(stored)).isEqualTo(text);
    }
  }

  /** Also generates tokens that are cut at either end. */
  private static String generateToken(SplittableRandom random) {
    byte[] bytes = new byte[random.nextInt(random.nextInt(8) == 0 ? 400 : 30)];
    random.nextBytes(bytes);
    String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
    String token =
        switch (random.nextInt(6)) {
          case 0 -> HEX.formatHex(bytes);
          case 1 -> HEX.withUpperCase().formatHex(bytes);
          case 2 -> Base64.getEncoder().encodeToString(bytes);
          case 3 -> Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
          case 4 -> uuid;
          default -> uuid.toUpperCase(Locale.ROOT);
        };
    return token.length() < 4 || random.nextInt(4) > 0
        ? token
        : token.substring(random.nextInt(2), token.length() - random.nextInt(2));
  }

  private static void assertFormat(String text, String expectedHex) {
    String expected = expectedHex.replace(" ", "");
    assertThat(HEX.formatHex(TokenPacker.packText(text.getBytes(StandardCharsets.UTF_8))))
        .isEqualTo(expected);
    assertThat(TokenPacker.unpackText(HEX.parseHex(expected))).isEqualTo(text);
  }
}
