package io.turnstile.log;

import io.turnstile.runtime.BinaryWriter;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;

/**
 * The order-preserving encoding of stored keys: a relation ID as an integer component, then the
 * components of a primary key or index entry. Each component begins with a tag.
 *
 * <ul>
 *   <li>{@code 0x01}: bytes, with {@code 00} escaped as {@code 00 FF}, terminated by {@code 00}
 *   <li>{@code 0x14 + n} or {@code 0x14 - n}: a positive or negative integer of {@code n} bytes
 *   <li>{@code 0x30}: 16 bytes, for a UUID
 *   <li>{@code 0xFE}: null, which sorts last
 * </ul>
 *
 * <p>The relation ID and the first component are the partition prefix, which selects the shard. A
 * key that begins with {@code 0x00} is private to a shard.
 */
public final class KeyLayout {
  public static final int ZERO_TAG = 0x14;
  private static final int BYTES_TAG = 0x01;
  private static final int UUID_TAG = 0x30;
  private static final int NULL_TAG = 0xFE;
  private static final int COMPACTION_RELATION_ID = 13;

  private KeyLayout() {}

  /** Starts a key of the table or index {@code relationId}. */
  public static BinaryWriter startKey(long relationId) {
    var key = new BinaryWriter(48);
    writeInteger(key, relationId);
    return key;
  }

  public static void writeInteger(BinaryWriter key, long value) {
    int byteCount = (Long.SIZE + 7 - Long.numberOfLeadingZeros(value < 0 ? ~value | 1 : value)) / 8;
    key.writeByte(value < 0 ? ZERO_TAG - byteCount : ZERO_TAG + byteCount);
    for (int i = byteCount - 1; i >= 0; i--) {
      key.writeByte((int) (value >> (8 * i)));
    }
  }

  /** Reads the integer component at {@code offset}. */
  public static long readInteger(byte[] key, int offset) {
    int signedByteCount = (key[offset] & 0xFF) - ZERO_TAG;
    long value = signedByteCount < 0 ? -1 : 0;
    for (int i = 1; i <= Math.abs(signedByteCount); i++) {
      value = value << 8 | (key[offset + i] & 0xFF);
    }
    return value;
  }

  public static void writeBytes(BinaryWriter key, byte[] value) {
    key.writeByte(BYTES_TAG);
    for (byte next : value) {
      key.writeByte(next);
      if (next == 0) {
        key.writeByte(0xFF);
      }
    }
    key.writeByte(0);
  }

  public static void writeUuid(BinaryWriter key, UUID value) {
    key.writeByte(UUID_TAG);
    key.writeLong(value.getMostSignificantBits());
    key.writeLong(value.getLeastSignificantBits());
  }

  public static void writeNull(BinaryWriter key) {
    key.writeByte(NULL_TAG);
  }

  /** Returns the smallest key after {@code key}. */
  public static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** Returns whether the key {@code first} sorts strictly before {@code second}. */
  public static boolean isBefore(byte[] first, byte[] second) {
    return Arrays.compareUnsigned(first, second) < 0;
  }

  /**
   * Returns the range, without stored keys, whose deletion asks every shard to compact a relation.
   */
  public static KeyRange createCompactionRequest(long relationId) {
    BinaryWriter prefix = startKey(COMPACTION_RELATION_ID);
    writeInteger(prefix, relationId);
    return KeyRange.ofPrefix(prefix.toByteArray());
  }

  /** Returns the relation's keys if {@code range} is from {@link #createCompactionRequest}. */
  public static Optional<KeyRange> findRangeToCompact(KeyRange range) {
    byte[] start = range.start();
    return findPartitionEnd(start, 0, start.length) == start.length
            && start[0] == ZERO_TAG + 1
            && start[1] == COMPACTION_RELATION_ID
            && Arrays.equals(range.end(), KeyRange.ofPrefix(start).end())
        ? Optional.of(KeyRange.ofPrefix(Arrays.copyOfRange(start, 2, start.length)))
        : Optional.empty();
  }

  /** Returns the offset after the component at {@code offset}, or -1 if none is complete there. */
  public static int findComponentEnd(byte[] key, int offset) {
    return findComponentEnd(key, offset, key.length);
  }

  /** Returns the hash of the partition prefix, or of the whole key if that is shorter. */
  public static long hashPartition(byte[] key) {
    return hashPartition(key, 0, key.length);
  }

  public static int getShardIndex(byte[] key, int shardCount) {
    return getShardIndex(key, 0, key.length, shardCount);
  }

  /** Routes the key from {@code keyStart} inclusive to {@code keyEnd} exclusive. */
  public static int getShardIndex(byte[] bytes, int keyStart, int keyEnd, int shardCount) {
    return Math.floorMod(hashPartition(bytes, keyStart, keyEnd), shardCount);
  }

  /** Returns whether every key of {@code range} has the partition prefix of its start. */
  public static boolean isWithinOnePartition(KeyRange range) {
    return findPartition(range.start())
        .filter(partition -> Arrays.compareUnsigned(range.end(), partition.end()) <= 0)
        .isPresent();
  }

  /** Returns the range of the keys that have the partition prefix of {@code key}, if it has one. */
  public static Optional<KeyRange> findPartition(byte[] key) {
    int prefixLength = findPartitionEnd(key, 0, key.length);
    return prefixLength < 0
        ? Optional.empty()
        : Optional.of(KeyRange.ofPrefix(Arrays.copyOf(key, prefixLength)));
  }

  private static long hashPartition(byte[] bytes, int keyStart, int keyEnd) {
    int prefixEnd = findPartitionEnd(bytes, keyStart, keyEnd);
    return Hashes.hashBytes(bytes, keyStart, (prefixEnd < 0 ? keyEnd : prefixEnd) - keyStart, 0);
  }

  private static int findPartitionEnd(byte[] bytes, int keyStart, int keyEnd) {
    return findComponentEnd(bytes, findComponentEnd(bytes, keyStart, keyEnd), keyEnd);
  }

  private static int findComponentEnd(byte[] bytes, int offset, int keyEnd) {
    if (offset < 0 || offset >= keyEnd) {
      return -1;
    }
    int tag = bytes[offset] & 0xFF;
    int end = -1;
    if (Math.abs(tag - ZERO_TAG) <= Long.BYTES) {
      end = offset + 1 + Math.abs(tag - ZERO_TAG);
    } else if (tag == UUID_TAG) {
      end = offset + 17;
    } else if (tag == NULL_TAG) {
      end = offset + 1;
    } else if (tag == BYTES_TAG) {
      end = offset + 2;
      while (end <= keyEnd
          && (bytes[end - 1] != 0 || (end < keyEnd && bytes[end] == (byte) 0xFF))) {
        end++;
      }
    }
    return end <= keyEnd ? end : -1;
  }
}
