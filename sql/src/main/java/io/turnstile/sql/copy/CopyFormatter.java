package io.turnstile.sql.copy;

import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.type.Limits;
import io.turnstile.sql.type.OutputStyle;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Formats the records of {@code COPY TO}. */
public final class CopyFormatter {
  private final List<ResultColumn> columns;
  private final CopyOptions options;
  private final OutputStyle style;
  private final boolean[] isForcedQuote;
  private final CharsetEncoder encoder;
  private final StringBuilder record = new StringBuilder();
  private boolean isBinaryHeaderSent;

  public CopyFormatter(List<ResultColumn> columns, CopyOptions options, OutputStyle style) {
    this.columns = columns;
    this.options = options;
    this.style = style;
    isForcedQuote = options.getForcedFlags("force_quote", columns);
    encoder = options.charset().newEncoder();
  }

  public Optional<byte[]> formatHeader() {
    if (options.header() == CopyOptions.Header.ABSENT) {
      return Optional.empty();
    }
    for (int index = 0; index < columns.size(); index++) {
      appendField(index, columns.get(index).name(), false);
    }
    return Optional.of(finishRecord());
  }

  public Optional<byte[]> formatTrailer() {
    return options.isBinary()
        ? Optional.of(addBinaryHeader(BinaryRecords.encodeTrailer()))
        : Optional.empty();
  }

  public byte[] formatRow(@Nullable Object[] row) {
    if (options.isBinary()) {
      return addBinaryHeader(BinaryRecords.encodeRecord(columns, row));
    }
    for (int index = 0; index < columns.size(); index++) {
      Object value = row[index];
      appendField(
          index,
          value == null ? null : columns.get(index).type().formatText(value, style),
          isForcedQuote[index]);
    }
    return finishRecord();
  }

  /** Drivers expect the header in the same message as the first record. */
  private byte[] addBinaryHeader(byte[] binaryRecord) {
    byte[] message = isBinaryHeaderSent ? binaryRecord : BinaryRecords.prependHeader(binaryRecord);
    isBinaryHeaderSent = true;
    return message;
  }

  private void appendField(int index, @Nullable String text, boolean isQuoteForced) {
    Limits.reserveForCopy(record.length(), text);
    if (index > 0) {
      record.append(options.delimiter());
    }
    if (text == null) {
      record.append(options.nullText());
    } else if (!options.isCsv()) {
      appendEscaped(text);
    } else if (isQuoteForced || needsQuotes(text)) {
      appendQuoted(text);
    } else {
      record.append(text);
    }
  }

  private void appendEscaped(String text) {
    char delimiter = options.delimiter();
    int plainStart = 0;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      int letterIndex = character < ' ' ? FieldSplitter.ESCAPED_CHARACTERS.indexOf(character) : -1;
      if (letterIndex >= 0 || character == '\\' || character == delimiter) {
        record
            .append(text, plainStart, index)
            .append('\\')
            .append(letterIndex < 0 ? character : FieldSplitter.ESCAPE_LETTERS.charAt(letterIndex));
        plainStart = index + 1;
      }
    }
    record.append(text.substring(plainStart));
  }

  private boolean needsQuotes(String text) {
    return text.equals(options.nullText())
        || (columns.size() == 1 && text.equals("\\."))
        || text.indexOf(options.delimiter()) >= 0
        || text.indexOf(options.quote()) >= 0
        || text.indexOf('\n') >= 0
        || text.indexOf('\r') >= 0;
  }

  private void appendQuoted(String text) {
    record.append(options.quote());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == options.quote() || character == options.escape()) {
        record.append(options.escape());
      }
      record.append(character);
    }
    record.append(options.quote());
  }

  private byte[] finishRecord() {
    String text = record.append('\n').toString();
    record.setLength(0);
    if (encoder.charset().equals(StandardCharsets.UTF_8)) {
      return text.getBytes(StandardCharsets.UTF_8);
    }
    try {
      ByteBuffer bytes = encoder.encode(CharBuffer.wrap(text));
      byte[] result = new byte[bytes.remaining()];
      bytes.get(result);
      return result;
    } catch (CharacterCodingException exception) {
      throw new SqlException(
          SqlState.UNTRANSLATABLE_CHARACTER,
          "a character has no equivalent in encoding \"" + options.charset().name() + "\"");
    }
  }
}
