package io.turnstile.storage.buffer;

import io.turnstile.log.Mutation;
import io.turnstile.runtime.LargeAllocations;
import io.turnstile.storage.EncodedMutations;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Puts and deletes in a byte array, in the record format of a serialized RocksDB write batch: a
 * type byte, the key, and for a put the value, each with a varint length. A record is identified by
 * its offset.
 */
final class BufferRecords {
  private static final byte DELETE_TYPE = 0;
  private static final byte PUT_TYPE = 1;

  /** Turns either type into the one that is followed by the ID of a column family. */
  private static final byte FAMILY_TYPE_OFFSET = 4;

  /** The type and two lengths. */
  static final int MAX_HEADER_BYTES = 11;

  private BufferRecords() {}

  static int getSizeBytes(Mutation mutation) {
    boolean isPut = mutation.kind() == Mutation.Kind.PUT;
    return 1 + getFieldBytes(mutation.key()) + (isPut ? getFieldBytes(mutation.value()) : 0);
  }

  /** Writes a put or a delete at {@code offset}, and returns the offset after it. */
  static int writeRecord(byte[] records, int offset, Mutation mutation) {
    boolean isPut = mutation.kind() == Mutation.Kind.PUT;
    records[offset] = isPut ? PUT_TYPE : DELETE_TYPE;
    int keyEnd = writeField(records, offset + 1, mutation.key(), 0, mutation.key().length);
    return isPut
        ? writeField(records, keyEnd, mutation.value(), 0, mutation.value().length)
        : keyEnd;
  }

  /** Like {@link #writeRecord(byte[], int, Mutation)}, for the mutation at {@code index}. */
  static int writeRecord(byte[] records, int offset, EncodedMutations mutations, int index) {
    boolean isPut = mutations.getKind(index) == Mutation.Kind.PUT;
    byte[] source = mutations.getArray(index);
    records[offset] = isPut ? PUT_TYPE : DELETE_TYPE;
    int keyEnd =
        writeField(
            records,
            offset + 1,
            source,
            mutations.getKeyStart(index),
            mutations.getKeyLength(index));
    return isPut
        ? writeField(
            records,
            keyEnd,
            source,
            mutations.getValueStart(index),
            mutations.getValueLength(index))
        : keyEnd;
  }

  /**
   * Copies a record into the column family {@code familyId}, which is below 128, and returns the
   * offset after the copy. That is at most one byte longer.
   */
  static int copyRecord(byte[] records, int offset, int familyId, byte[] target, int targetOffset) {
    int lengthBytes = findRecordEnd(records, offset) - offset;
    if (familyId == 0) {
      System.arraycopy(records, offset, target, targetOffset, lengthBytes);
      return targetOffset + lengthBytes;
    }
    System.arraycopy(records, offset, target, targetOffset + 1, lengthBytes);
    target[targetOffset] = (byte) (records[offset] + FAMILY_TYPE_OFFSET);
    target[targetOffset + 1] = (byte) familyId;
    return targetOffset + 1 + lengthBytes;
  }

  static boolean isPut(byte[] records, int offset) {
    return records[offset] == PUT_TYPE;
  }

  static boolean hasKey(byte[] records, int offset, byte[] key, int keyStart, int keyEnd) {
    return Arrays.equals(
        records, findKeyStart(records, offset), findKeyEnd(records, offset), key, keyStart, keyEnd);
  }

  static int findKeyStart(byte[] records, int offset) {
    return skipLength(records, offset + 1);
  }

  static int findKeyEnd(byte[] records, int offset) {
    return skipField(records, offset + 1);
  }

  static int findRecordEnd(byte[] records, int offset) {
    int keyEnd = findKeyEnd(records, offset);
    return records[offset] == PUT_TYPE ? skipField(records, keyEnd) : keyEnd;
  }

  static byte[] copyKey(byte[] records, int offset) {
    return copyField(records, offset + 1);
  }

  /** Returns null for a delete. */
  static byte @Nullable [] copyValue(byte[] records, int offset) {
    LargeAllocations.reserve(findRecordEnd(records, offset) - offset);
    return records[offset] == PUT_TYPE ? copyField(records, findKeyEnd(records, offset)) : null;
  }

  static int compareKeys(byte[] records, int offset, byte[] key) {
    return Arrays.compareUnsigned(
        records, findKeyStart(records, offset), findKeyEnd(records, offset), key, 0, key.length);
  }

  static int compareKeys(byte[] records, int leftOffset, int rightOffset) {
    return Arrays.compareUnsigned(
        records,
        findKeyStart(records, leftOffset),
        findKeyEnd(records, leftOffset),
        records,
        findKeyStart(records, rightOffset),
        findKeyEnd(records, rightOffset));
  }

  private static int getFieldBytes(byte[] field) {
    return (Integer.SIZE + 6 - Integer.numberOfLeadingZeros(field.length | 1)) / 7 + field.length;
  }

  private static int writeField(byte[] records, int offset, byte[] source, int start, int length) {
    int next = offset;
    int rest = length;
    for (; rest >= 0x80; rest >>>= 7) {
      records[next++] = (byte) (rest | 0x80);
    }
    records[next++] = (byte) rest;
    System.arraycopy(source, start, records, next, length);
    return next + length;
  }

  private static byte[] copyField(byte[] records, int offset) {
    return Arrays.copyOfRange(records, skipLength(records, offset), skipField(records, offset));
  }

  private static int skipLength(byte[] records, int offset) {
    int next = offset;
    while (records[next] < 0) {
      next++;
    }
    return next + 1;
  }

  private static int skipField(byte[] records, int offset) {
    int next = offset;
    int length = 0;
    for (int shift = 0; ; shift += 7) {
      byte lengthByte = records[next++];
      length |= (lengthByte & 0x7F) << shift;
      if (lengthByte >= 0) {
        return next + length;
      }
    }
  }
}
