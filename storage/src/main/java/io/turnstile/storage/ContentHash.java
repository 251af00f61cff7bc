package io.turnstile.storage;

import io.turnstile.runtime.Codec;
import io.turnstile.runtime.MalformedDataException;
import java.util.HexFormat;

/**
 * The SHA-256 of a file's contents, which identifies the file on every node.
 *
 * @param hex 64 lowercase hexadecimal digits
 */
public record ContentHash(String hex) {
  private static final int SIZE_BYTES = 32;

  public static final Codec<ContentHash> CODEC =
      Codec.of(
          (hash, writer) -> writer.writeBytes(HexFormat.of().parseHex(hash.hex())),
          reader -> ofBytes(reader.readBytes()));

  public ContentHash {
    if (hex.length() != 2 * SIZE_BYTES || !isLowercaseHex(hex)) {
      throw new MalformedDataException("hex='" + hex + "' is not a SHA-256 hash");
    }
  }

  static ContentHash ofBytes(byte[] bytes) {
    return new ContentHash(HexFormat.of().formatHex(bytes));
  }

  private static boolean isLowercaseHex(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (!HexFormat.isHexDigit(text.charAt(i)) || Character.isUpperCase(text.charAt(i))) {
        return false;
      }
    }
    return true;
  }

  @Override
  public String toString() {
    return hex;
  }
}
