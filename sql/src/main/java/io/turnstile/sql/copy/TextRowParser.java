package io.turnstile.sql.copy;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Splits the rows that another server's {@code COPY TO} sends. Used by one thread. */
public final class TextRowParser {
  private final FieldSplitter splitter = new FieldSplitter(CopyOptions.create(Map.of(), true));
  private final int fieldCount;

  public TextRowParser(int fieldCount) {
    this.fieldCount = fieldCount;
  }

  /** {@code line} is UTF-8 in the default text format, and ends with a line feed. */
  public @Nullable String[] parseRow(byte[] line) {
    splitter.startRecord(
        CharBuffer.wrap(
            new String(line, 0, line.length - 1, StandardCharsets.UTF_8).toCharArray()));
    @Nullable String[] fields = new String[fieldCount];
    int index = 0;
    while (index < fieldCount && splitter.hasField()) {
      fields[index++] = splitter.readField();
    }
    if (index < fieldCount || (splitter.hasField() && fieldCount > 0)) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT, "a row does not have fieldCount=" + fieldCount);
    }
    return fields;
  }
}
