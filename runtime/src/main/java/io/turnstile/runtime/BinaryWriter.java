package io.turnstile.runtime;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growing buffer of big-endian and variable-length values. Not thread-safe. */
public final class BinaryWriter {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int MAX_VAR_LONG_BYTES = 10;

  private byte[] buffer;
  private int sizeBytes;

  public BinaryWriter(int initialCapacityBytes) {
    buffer = new byte[initialCapacityBytes];
  }

  /** Returns how many bytes {@link #writeBytes} writes for {@code bytes}. */
  public static int getEncodedSize(byte[] bytes) {
    return Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(bytes.length | 1), 7)
        + bytes.length;
  }

  public void writeByte(int value) {
    reserveBytes(1);
    buffer[sizeBytes++] = (byte) value;
  }

  public void writeShort(int value) {
    writeByte(value >> Byte.SIZE);
    writeByte(value);
  }

  /** Replaces the four bytes that were written at {@code offset}. */
  public void overwriteInt(int offset, int value) {
    INTS.set(buffer, offset, value);
  }

  public void writeInt(int value) {
    reserveBytes(Integer.BYTES);
    INTS.set(buffer, sizeBytes, value);
    sizeBytes += Integer.BYTES;
  }

  public void writeLong(long value) {
    reserveBytes(Long.BYTES);
    LONGS.set(buffer, sizeBytes, value);
    sizeBytes += Long.BYTES;
  }

  /** Writes unsigned LEB128; a negative value takes ten bytes. */
  public void writeVarLong(long value) {
    reserveBytes(MAX_VAR_LONG_BYTES);
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      buffer[sizeBytes++] = (byte) (rest | 0x80);
    }
    buffer[sizeBytes++] = (byte) rest;
  }

  /** Writes the length of {@code bytes}, then its contents. */
  public void writeBytes(byte[] bytes) {
    writeVarLong(bytes.length);
    writeRaw(bytes, 0, bytes.length);
  }

  public void writeString(String value) {
    writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  public void writeRaw(byte[] bytes, int offset, int length) {
    reserveBytes(length);
    System.arraycopy(bytes, offset, buffer, sizeBytes, length);
    sizeBytes += length;
  }

  /** Appends {@code length} bytes, which the caller fills before the next write. */
  public ByteBuffer appendRegion(int length) {
    reserveBytes(length);
    sizeBytes += length;
    return ByteBuffer.wrap(buffer, sizeBytes - length, length);
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  /** Discards the contents and keeps the capacity. */
  public void clear() {
    sizeBytes = 0;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, sizeBytes);
  }

  /** Returns a view of the bytes written so far, without copying them. */
  public ByteBuffer asByteBuffer() {
    return ByteBuffer.wrap(buffer).slice(0, sizeBytes);
  }

  /** The margin keeps a few small fields after a large one from doubling the buffer. */
  private void reserveBytes(int byteCount) {
    if (buffer.length - sizeBytes < byteCount) {
      int requiredBytes = Math.addExact(sizeBytes, byteCount);
      buffer = Arrays.copyOf(buffer, Math.max(requiredBytes + 32, buffer.length * 2));
    }
  }
}
