package io.turnstile.sequencer.protocol;

import io.turnstile.log.Hashes;
import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.Codec;
import java.util.Arrays;
import java.util.List;

/** The 64-bit hashes of keys. The sequencer identifies point reads and locks by hash alone. */
public record KeyHashes(long[] values) {
  public static final Codec<KeyHashes> CODEC =
      Codec.of(
          (hashes, writer) -> {
            writer.writeVarLong(hashes.values.length);
            for (long value : hashes.values) {
              writer.writeLong(value);
            }
          },
          reader -> {
            long[] values = new long[reader.readLength()];
            for (int i = 0; i < values.length; i++) {
              values[i] = reader.readLong();
            }
            return new KeyHashes(values);
          });

  public static final KeyHashes NONE = new KeyHashes(new long[0]);

  public static KeyHashes ofKeys(List<byte[]> keys) {
    long[] values = new long[keys.size()];
    Arrays.setAll(values, i -> hashKey(keys.get(i)));
    return new KeyHashes(values);
  }

  /** Returns the distinct results of {@link #hashRelation} for {@code keys}. */
  public static KeyHashes ofRelations(List<byte[]> keys) {
    return new KeyHashes(keys.stream().mapToLong(KeyHashes::hashRelation).distinct().toArray());
  }

  public static long hashKey(byte[] key) {
    return Hashes.hashBytes(key, 0);
  }

  /**
   * Returns the hash for a read of only the existence of the key with {@code keyHash}. Only a
   * deletion counts as a write of it. The low bits, which select a bucket, are unchanged.
   */
  public static long toExistenceHash(long keyHash) {
    return keyHash ^ Long.MIN_VALUE;
  }

  /**
   * Hashes the relation ID of {@code key}. A range deletion counts as a write of this hash, and
   * every reader of the relation includes it in its {@link ReadFootprint}.
   */
  public static long hashRelation(byte[] key) {
    int length = KeyLayout.findComponentEnd(key, 0);
    return Hashes.hashBytes(key, 0, length < 0 ? key.length : length, 1);
  }

  /** Returns whether every key of {@code range} has the relation ID of its start. */
  public static boolean isWithinOneRelation(KeyRange range) {
    int length = KeyLayout.findComponentEnd(range.start(), 0);
    return length >= 0
        && Arrays.compareUnsigned(
                range.end(), KeyRange.ofPrefix(Arrays.copyOf(range.start(), length)).end())
            <= 0;
  }
}
