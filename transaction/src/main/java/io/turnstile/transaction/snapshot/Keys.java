package io.turnstile.transaction.snapshot;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.BinaryWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Operations on keys in {@link KeyLayout}. */
public final class Keys {
  public static final byte[] EMPTY_VALUE = new byte[0];

  private Keys() {}

  /** Returns 0, which is no relation, for a damaged key that {@code verify} reports or deletes. */
  public static long getRelationId(byte[] key) {
    int byteCount = Math.abs((key[0] & 0xFF) - KeyLayout.ZERO_TAG);
    return byteCount <= Long.BYTES && byteCount < key.length ? KeyLayout.readInteger(key, 0) : 0;
  }

  public static KeyRange getRelationRange(long relationId) {
    return KeyRange.ofPrefix(KeyLayout.startKey(relationId).toByteArray());
  }

  public static byte[] replaceRelationId(byte[] key, long relationId) {
    int offset = KeyLayout.findComponentEnd(key, 0);
    BinaryWriter result = KeyLayout.startKey(relationId);
    result.writeRaw(key, offset, key.length - offset);
    return result.toByteArray();
  }

  /** Returns the part of {@code range} in one relation, or null if there is none. */
  public static @Nullable KeyRange intersectWithRelation(KeyRange range, long relationId) {
    KeyRange relation = getRelationRange(relationId);
    byte[] start =
        Arrays.compareUnsigned(range.start(), relation.start()) > 0
            ? range.start()
            : relation.start();
    byte[] end =
        Arrays.compareUnsigned(range.end(), relation.end()) < 0 ? range.end() : relation.end();
    return Arrays.compareUnsigned(start, end) < 0 ? new KeyRange(start, end) : null;
  }

  /** Returns {@code key} and each of its prefixes that ends with a complete component. */
  public static List<byte[]> getPrefixes(byte[] key) {
    List<byte[]> prefixes = new ArrayList<>();
    for (int end = KeyLayout.findComponentEnd(key, 0);
        end >= 0 && end < key.length;
        end = KeyLayout.findComponentEnd(key, end)) {
      prefixes.add(Arrays.copyOf(key, end));
    }
    prefixes.add(key);
    return prefixes;
  }

  /** Returns whether {@code range} is {@link KeyRange#ofPrefix} of complete components. */
  public static boolean isPrefixRange(KeyRange range) {
    int end = 0;
    while (end >= 0 && end < range.start().length) {
      end = KeyLayout.findComponentEnd(range.start(), end);
    }
    return end > 0 && Arrays.equals(range.end(), KeyRange.ofPrefix(range.start()).end());
  }

  public static Mutation createRangeDeletion(KeyRange range) {
    return new Mutation(Mutation.Kind.DELETE_RANGE, range.start(), range.end());
  }

  /** Returns the value that {@code mutation} leaves, or null if it deletes. */
  public static byte @Nullable [] getResultingValue(Mutation mutation) {
    return mutation.kind() == Mutation.Kind.PUT ? mutation.value() : null;
  }
}
