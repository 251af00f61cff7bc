package io.turnstile.runtime;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Reads what {@link BinaryWriter} wrote, or throws {@link MalformedDataException}. */
public final class BinaryReader {
  private final ByteBuffer buffer;

  public BinaryReader(byte[] bytes) {
    this(ByteBuffer.wrap(bytes));
  }

  /** Consumes the remaining bytes of {@code buffer}. Only a region refers to its memory. */
  public BinaryReader(ByteBuffer buffer) {
    this.buffer = buffer;
  }

  public int readUnsignedByte() {
    return requireBytes(1).get() & 0xFF;
  }

  public int readInt() {
    return requireBytes(Integer.BYTES).getInt();
  }

  public long readLong() {
    return requireBytes(Long.BYTES).getLong();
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
    ByteBuffer input = requireBytes(length);
    byte[] bytes = new byte[length];
    input.get(bytes);
    return bytes;
  }

  /** Consumes {@code length} bytes, and returns a view of them. */
  public ByteBuffer readRegion(int length) {
    ByteBuffer region = requireBytes(length).slice(buffer.position(), length);
    skipBytes(length);
    return region;
  }

  public void skipBytes(int length) {
    requireBytes(length).position(buffer.position() + length);
  }

  public int getRemainingBytes() {
    return buffer.remaining();
  }

  private ByteBuffer requireBytes(long byteCount) {
    if (byteCount < 0 || byteCount > buffer.remaining()) {
      throw new MalformedDataException(
          "byteCount=" + byteCount + " exceeds remainingBytes=" + buffer.remaining());
    }
    return buffer;
  }
}
