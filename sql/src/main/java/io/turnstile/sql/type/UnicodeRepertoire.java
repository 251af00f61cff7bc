package io.turnstile.sql.type;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Objects;

/**
 * The characters of Unicode 16, the version of JDK 25. Those that a later JDK adds have no case or
 * class here, so that they do not change the keys of an index.
 */
public final class UnicodeRepertoire {
  private static final BitSet CODE_POINTS = readCodePoints();

  private UnicodeRepertoire() {}

  public static boolean containsCodePoint(int codePoint) {
    return CODE_POINTS.get(codePoint);
  }

  private static BitSet readCodePoints() {
    var codePoints = new BitSet();
    try (InputStream input = UnicodeRepertoire.class.getResourceAsStream("unicode-16-ranges.txt")) {
      String text =
          new String(Objects.requireNonNull(input).readAllBytes(), StandardCharsets.UTF_8);
      for (String range : text.strip().split("\\s+", -1)) {
        String[] bounds = range.split("-", -1);
        codePoints.set(Integer.parseInt(bounds[0], 16), Integer.parseInt(bounds[1], 16) + 1);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return codePoints;
  }
}
