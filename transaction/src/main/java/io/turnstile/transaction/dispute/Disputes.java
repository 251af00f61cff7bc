package io.turnstile.transaction.dispute;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What {@code verify} has left undecided. It is the value of one ordinary key, so it reaches every
 * node, joiner and backup together with the rows.
 *
 * @param differingKeys includes the keys on which nodes have differed, and for which neither a log
 *     nor an operator has decided
 * @param indexEntries includes the index entries that contradict their table
 * @param uncomparedNodeIds in ascending order, the nodes that may differ in keys that are unknown.
 *     They refuse all reads until a {@code verify} has compared them.
 */
public record Disputes(
    KeyRangeSet differingKeys, KeyRangeSet indexEntries, List<Integer> uncomparedNodeIds) {
  public static final long RELATION_ID = 15;
  public static final byte[] KEY = KeyLayout.startKey(RELATION_ID).toByteArray();
  public static final Disputes NONE = new Disputes(KeyRangeSet.EMPTY, KeyRangeSet.EMPTY, List.of());

  private static final int FORMAT_VERSION = 1;
  private static final Codec<Stored> CODEC = Codec.derive(Stored.class);

  private record Stored(
      int version,
      List<KeyRange> differingKeys,
      List<KeyRange> indexEntries,
      List<Integer> uncomparedNodeIds) {}

  /** Decodes the value of {@link #KEY}, which is absent while nothing is disputed. */
  public static Disputes decode(byte @Nullable [] value) {
    if (value == null) {
      return NONE;
    }
    if (value.length == 0 || value[0] != FORMAT_VERSION) {
      throw new MalformedDataException(
          "the disputes of verify do not have formatVersion=" + FORMAT_VERSION);
    }
    Stored stored = CODEC.decode(value);
    return new Disputes(
        KeyRangeSet.of(stored.differingKeys()),
        KeyRangeSet.of(stored.indexEntries()),
        stored.uncomparedNodeIds());
  }

  public boolean isEmpty() {
    return differingKeys.isEmpty() && indexEntries.isEmpty() && uncomparedNodeIds.isEmpty();
  }

  /** Returns the keys that all nodes refuse. */
  public KeyRangeSet getRefusedKeys() {
    return differingKeys.union(indexEntries);
  }

  public Disputes withDifferingKeys(KeyRangeSet keys) {
    return new Disputes(keys.coarsen(), indexEntries, uncomparedNodeIds);
  }

  public Disputes withIndexEntries(KeyRangeSet entries) {
    return new Disputes(differingKeys, entries.coarsen(), uncomparedNodeIds);
  }

  /** Returns the disputes without the uncompared nodes that are no longer members. */
  public Disputes retainMembers(List<Integer> memberNodeIds) {
    return withUncomparedNodeIds(
        uncomparedNodeIds.stream().filter(memberNodeIds::contains).toList());
  }

  public Disputes withUncomparedNodeIds(List<Integer> nodeIds) {
    return new Disputes(differingKeys, indexEntries, nodeIds.stream().distinct().sorted().toList());
  }

  public boolean hasSameContents(Disputes other) {
    return Arrays.equals(toMutation().value(), other.toMutation().value());
  }

  public Mutation toMutation() {
    return isEmpty()
        ? new Mutation(Mutation.Kind.DELETE, KEY, new byte[0])
        : new Mutation(
            Mutation.Kind.PUT,
            KEY,
            CODEC.encode(
                new Stored(
                    FORMAT_VERSION,
                    differingKeys.getRanges(),
                    indexEntries.getRanges(),
                    uncomparedNodeIds)));
  }
}
