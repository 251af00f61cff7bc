package io.turnstile.sql.copy;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.type.Limits;
import io.turnstile.sql.type.Strings;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Splits {@code COPY} input into decoded records, whatever the chunk boundaries. As in PostgreSQL,
 * the first record's terminator (LF, CRLF or CR) is the only one that later records may use.
 */
final class RecordReader {
  private enum Terminator {
    LF,
    CRLF,
    CR
  }

  static final int MAX_RECORD_BYTES = Limits.MAX_VALUE_LENGTH;
  static final int UNRESERVED_BUFFER_BYTES = 256 << 10;

  /** The byte buffer, the decoded characters and the field values. */
  static final int HEAP_BYTES_PER_BUFFER_BYTE = 3;

  private final Supplier<byte @Nullable []> source;
  private final LongConsumer memoryReserver;
  private final CopyOptions options;
  private final CharsetDecoder decoder;

  /** By unsigned byte: whether the scan for the end of a record must examine it. */
  private final boolean[] isSpecial = new boolean[256];

  private byte[] bytes = new byte[0];
  private CharBuffer characters = CharBuffer.allocate(1024);
  private int recordStart;
  private int limit;
  private boolean isSourceExhausted;
  private @Nullable Terminator terminator;
  private long lineNumber;

  RecordReader(
      Supplier<byte @Nullable []> source, LongConsumer memoryReserver, CopyOptions options) {
    this.memoryReserver = memoryReserver;
    this.source = source;
    this.options = options;
    decoder = options.charset().newDecoder();
    for (char special : new char[] {0, '\r', '\n'}) {
      isSpecial[special] = true;
    }
    isSpecial[options.isCsv() ? options.quote() : '\\'] = true;
    isSpecial[options.isCsv() ? options.escape() : '\\'] = true;
  }

  long getLineNumber() {
    return lineNumber;
  }

  /** Returns the next record without its terminator, valid until the next call; null at the end. */
  @Nullable CharBuffer readRecord() {
    lineNumber++;
    if (peekByte(0) < 0) {
      return null;
    }
    int length = findRecordLength();
    boolean isEndMarker = length == 2 && peekByte(0) == '\\' && peekByte(1) == '.';
    if (isEndMarker) {
      while (!isSourceExhausted) {
        isSourceExhausted = source.get() == null;
      }
      recordStart = limit;
      return null;
    }
    int terminatorLength = checkTerminator(length);
    decodeRecord(length);
    recordStart += length + terminatorLength;
    return characters;
  }

  private int findRecordLength() {
    boolean isQuoted = false;
    int offset = 0;
    while (true) {
      offset = skipOrdinaryBytes(offset);
      int next = peekByte(offset);
      if (next < 0 || (!isQuoted && (next == '\n' || next == '\r'))) {
        return offset;
      }
      if (next == 0) {
        Strings.requireNoNul("\0");
      }
      offset++;
      if (!options.isCsv()) {
        offset += next == '\\' && peekByte(offset) > 0 ? 1 : 0;
      } else if (next == options.quote()) {
        isQuoted = !isQuoted;
      } else if (isQuoted && next == options.escape()) {
        offset +=
            peekByte(offset) == options.quote() || peekByte(offset) == options.escape() ? 1 : 0;
      } else if (next == (terminator == Terminator.LF ? '\n' : '\r')) {
        lineNumber++;
      }
    }
  }

  private int skipOrdinaryBytes(int offset) {
    int index = recordStart + offset;
    while (index < limit && !isSpecial[bytes[index] & 0xff]) {
      index++;
    }
    return index - recordStart;
  }

  /** Returns the length of the terminator at {@code offset}, which is 0 at the end of the input. */
  private int checkTerminator(int offset) {
    int first = peekByte(offset);
    if (first < 0) {
      return 0;
    }
    Terminator actual =
        first == '\n'
            ? Terminator.LF
            : terminator != Terminator.CR && peekByte(offset + 1) == '\n'
                ? Terminator.CRLF
                : Terminator.CR;
    if (terminator != null && actual != terminator) {
      throw new SqlException(
              SqlState.BAD_COPY_FILE_FORMAT,
              (options.isCsv() ? "unquoted " : "literal ")
                  + (first == '\n' ? "newline" : "carriage return")
                  + " found in data")
          .withHint("Every line must end as the first one does, with " + terminator + ".");
    }
    terminator = actual;
    return actual == Terminator.CRLF ? 2 : 1;
  }

  private void decodeRecord(int length) {
    if (characters.capacity() < length) {
      characters = CharBuffer.allocate(length + length / 4);
    }
    if (decoder
        .reset()
        .decode(ByteBuffer.wrap(bytes, recordStart, length), characters.clear(), true)
        .isError()) {
      boolean isUtf8 = options.charset().equals(StandardCharsets.UTF_8);
      throw new SqlException(
              isUtf8 ? SqlState.CHARACTER_NOT_IN_REPERTOIRE : SqlState.UNTRANSLATABLE_CHARACTER,
              "invalid byte sequence for encoding \""
                  + (isUtf8 ? "UTF8" : options.charset().name())
                  + "\"")
          .withHint("Name the file's encoding, for example with (ENCODING 'WIN1252').");
    }
    characters.flip();
  }

  /** Returns the unsigned byte at {@code offset} in the record, or -1 at the end of the input. */
  private int peekByte(int offset) {
    while (recordStart + offset >= limit) {
      if (isSourceExhausted) {
        return -1;
      }
      appendChunk();
    }
    return bytes[recordStart + offset] & 0xff;
  }

  private byte[] allocateBuffer(int sizeBytes) {
    if (sizeBytes > UNRESERVED_BUFFER_BYTES) {
      memoryReserver.accept((long) (sizeBytes - bytes.length) * HEAP_BYTES_PER_BUFFER_BYTE);
    }
    return new byte[sizeBytes];
  }

  private void appendChunk() {
    int pendingLength = limit - recordStart;
    if (pendingLength > MAX_RECORD_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "COPY record exceeds the limit of " + MAX_RECORD_BYTES + " bytes");
    }
    byte[] chunk = source.get();
    if (chunk == null) {
      isSourceExhausted = true;
      return;
    }
    if (limit + chunk.length > bytes.length) {
      int requiredLength = pendingLength + chunk.length;
      byte[] target = requiredLength > bytes.length ? allocateBuffer(2 * requiredLength) : bytes;
      System.arraycopy(bytes, recordStart, target, 0, pendingLength);
      bytes = target;
      recordStart = 0;
      limit = pendingLength;
    }
    System.arraycopy(chunk, 0, bytes, limit, chunk.length);
    limit += chunk.length;
  }
}
