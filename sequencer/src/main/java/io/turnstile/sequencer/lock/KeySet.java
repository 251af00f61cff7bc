package io.turnstile.sequencer.lock;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.sequencer.protocol.EncodedWrites;
import io.turnstile.sequencer.protocol.KeyHashes;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Key hashes and key ranges. A hash overlaps only an equal hash. Not thread-safe. */
public final class KeySet {
  private final Set<Long> hashes = new HashSet<>();

  /** Maps the start of each of the disjoint ranges to its exclusive end. */
  private final NavigableMap<byte[], byte[]> rangeEnds = new TreeMap<>(Arrays::compareUnsigned);

  public KeySet add(KeyHashes points, List<KeyRange> ranges) {
    Arrays.stream(points.values()).forEach(hashes::add);
    ranges.forEach(range -> addRange(range.start(), range.end()));
    return this;
  }

  /** Adds each write under every hash and range with which a read can refer to it. */
  public KeySet addWrites(EncodedWrites writes) {
    for (int i = 0; i < writes.size(); i++) {
      byte[] key = writes.getKey(i);
      long keyHash = writes.getKeyHashes()[i];
      addRange(key, KeyLayout.getSuccessor(key));
      hashes.add(writes.isRangeDeletion(i) ? KeyHashes.hashRelation(key) : keyHash);
      if (writes.isDeletion(i)) {
        hashes.add(KeyHashes.toExistenceHash(keyHash));
      }
    }
    return this;
  }

  int countElements() {
    return hashes.size() + rangeEnds.size();
  }

  /** Costs one lookup for each element of the smaller set. */
  boolean overlaps(KeySet other) {
    return (hashes.size() < other.hashes.size()
            ? hashes.stream().anyMatch(other.hashes::contains)
            : other.hashes.stream().anyMatch(hashes::contains))
        || (rangeEnds.size() < other.rangeEnds.size()
            ? rangeEnds.entrySet().stream().anyMatch(other::overlapsRange)
            : other.rangeEnds.entrySet().stream().anyMatch(this::overlapsRange));
  }

  private boolean overlapsRange(Map.Entry<byte[], byte[]> range) {
    Map.Entry<byte[], byte[]> last = rangeEnds.lowerEntry(range.getValue());
    return last != null && Arrays.compareUnsigned(range.getKey(), last.getValue()) < 0;
  }

  private void addRange(byte[] start, byte[] end) {
    if (Arrays.compareUnsigned(start, end) < 0) {
      byte[] mergedStart = containsInRange(start) ? rangeEnds.floorKey(start) : start;
      byte[] mergedEnd = containsInRange(end) ? rangeEnds.floorEntry(end).getValue() : end;
      rangeEnds.subMap(mergedStart, mergedEnd).clear();
      rangeEnds.put(mergedStart, mergedEnd);
    }
  }

  private boolean containsInRange(byte[] key) {
    Map.Entry<byte[], byte[]> range = rangeEnds.floorEntry(key);
    return range != null && Arrays.compareUnsigned(key, range.getValue()) < 0;
  }
}
