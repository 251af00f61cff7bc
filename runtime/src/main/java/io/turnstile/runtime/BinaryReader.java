package io.turnstile.runtime;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads what {@link BinaryWriter} wrote, or throws {@link MalformedDataException}. */
public final class BinaryReader {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final byte[] NO_BYTES = {};

  /**
   * Null if the input is {@link #array}, which decodes a row faster than a wrapping buffer does.
   */
  private final @Nullable ByteBuffer buffer;

  private final byte[] array;
  private final int endOffset;
  private int offset;

  public BinaryReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public BinaryReader(byte[] bytes, int startOffset, int length) {
    buffer = null;
    array = bytes;
    offset = Objects.checkFromIndexSize(startOffset, length, bytes.length);
    endOffset = startOffset + length;
  }

  /** Consumes the remaining bytes of {@code buffer}. Only a region refers to its memory. */
  public BinaryReader(ByteBuffer buffer) {
    this.buffer = buffer;
    array = NO_BYTES;
    endOffset = 0;
  }

  public int readUnsignedByte() {
    if (offset < endOffset) {
      return array[offset++] & 0xFF;
    }
    requireBytes(1);
    return Objects.requireNonNull(buffer).get() & 0xFF;
  }

  public int readInt() {
    requireBytes(Integer.BYTES);
    return buffer != null ? buffer.getInt() : (int) INTS.get(array, advanceOffset(Integer.BYTES));
  }

  public long readLong() {
    requireBytes(Long.BYTES);
    return buffer != null ? buffer.getLong() : (long) LONGS.get(array, advanceOffset(Long.BYTES));
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readUnsignedByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("variable-length integer exceeds 10 bytes");
  }

  /** Reads a count of elements that take at least one byte each, so the input bounds allocation. */
  public int readLength() {
    long length = readVarLong();
    requireBytes(length);
    return (int) length;
  }

  public byte[] readBytes() {
    return readRaw(readLength());
  }

  public String readString() {
    return new String(readBytes(), StandardCharsets.UTF_8);
  }

  public byte[] readRaw(int length) {
    requireBytes(length);
    if (buffer == null) {
      return Arrays.copyOfRange(array, advanceOffset(length), offset);
    }
    byte[] bytes = new byte[length];
    buffer.get(bytes);
    return bytes;
  }

  /** Consumes {@code length} bytes, and returns a view of them. */
  public ByteBuffer readRegion(int length) {
    skipBytes(length);
    return buffer != null
        ? buffer.slice(buffer.position() - length, length)
        : ByteBuffer.wrap(array).slice(offset - length, length);
  }

  public void skipBytes(int length) {
    requireBytes(length);
    if (buffer != null) {
      buffer.position(buffer.position() + length);
    } else {
      offset += length;
    }
  }

  public int getRemainingBytes() {
    return buffer != null ? buffer.remaining() : endOffset - offset;
  }

  /** Returns the offset before the call. */
  private int advanceOffset(int byteCount) {
    offset += byteCount;
    return offset - byteCount;
  }

  private void requireBytes(long byteCount) {
    if (byteCount < 0 || byteCount > getRemainingBytes()) {
      throw new MalformedDataException(
          "byteCount=" + byteCount + " exceeds remainingBytes=" + getRemainingBytes());
    }
  }
}
