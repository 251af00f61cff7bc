package io.turnstile.runtime;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the files that operators edit. */
public final class TextFiles {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private TextFiles() {}

  /** Returns the contents of a UTF-8 file, without the byte order mark that some editors write. */
  public static String readText(Path file) throws IOException {
    try {
      return Files.readString(file).replace(BYTE_ORDER_MARK, "");
    } catch (CharacterCodingException e) {
      throw new IOException("path=" + file + " is not UTF-8; save it in that encoding", e);
    }
  }
}
