package io.turnstile.storage.rocksdb;

import static io.turnstile.log.KeyLayout.isBefore;

import io.turnstile.log.KeyRange;
import io.turnstile.runtime.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Assigns each key of a shard to the one {@link Family} that may hold it. It is stored atomically
 * with the writes that change it. Immutable.
 */
final class FamilyMap {
  /** The keys of {@code range} belong to {@code family}. */
  record Segment(KeyRange range, Family family) {}

  private record StoredSegments(List<Segment> segments) {}

  static final FamilyMap EMPTY = new FamilyMap(List.of());

  private static final Codec<StoredSegments> CODEC = Codec.derive(StoredSegments.class);

  /** Non-empty, disjoint and in key order. All other keys belong to {@link Family#DEFAULT}. */
  private final List<Segment> segments;

  private FamilyMap(List<Segment> segments) {
    this.segments = segments;
  }

  static FamilyMap decode(byte[] bytes) {
    return new FamilyMap(CODEC.decode(bytes).segments());
  }

  byte[] encode() {
    return CODEC.encode(new StoredSegments(segments));
  }

  Family findFamily(byte[] key) {
    int index = findFirstEndingAfter(key);
    return index < segments.size() && !isBefore(key, segments.get(index).range().start())
        ? segments.get(index).family()
        : Family.DEFAULT;
  }

  /** Returns the non-empty parts of {@code range} in key order, each with its family. */
  List<Segment> splitRange(KeyRange range) {
    List<Segment> parts = new ArrayList<>(1);
    byte[] start = range.start();
    for (int i = findFirstEndingAfter(start);
        i < segments.size() && isBefore(segments.get(i).range().start(), range.end());
        i++) {
      KeyRange assigned = segments.get(i).range();
      if (isBefore(start, assigned.start())) {
        addPart(parts, start, assigned.start(), Family.DEFAULT);
        start = assigned.start();
      }
      byte[] end = isBefore(assigned.end(), range.end()) ? assigned.end() : range.end();
      addPart(parts, start, end, segments.get(i).family());
      start = end;
    }
    addPart(parts, start, range.end(), Family.DEFAULT);
    return parts;
  }

  /** Returns the map in which {@code range}, now all in the default family, has {@code family}. */
  FamilyMap assignRange(KeyRange range, Family family) {
    List<Segment> result = new ArrayList<>(segments);
    int index = findFirstEndingAfter(range.start());
    byte[] end = range.end();
    if (index < segments.size()
        && segments.get(index).family() == family
        && Arrays.equals(segments.get(index).range().start(), end)) {
      end = result.remove(index).range().end();
    }
    result.add(index, new Segment(new KeyRange(range.start(), end), family));
    return new FamilyMap(result);
  }

  /** Drops the segments that lie within {@code emptyRange}; returns this map if there is none. */
  FamilyMap removeSegments(KeyRange emptyRange) {
    int startIndex = findFirstEndingAfter(emptyRange.start());
    if (startIndex < segments.size()
        && isBefore(segments.get(startIndex).range().start(), emptyRange.start())) {
      startIndex++;
    }
    int endIndex = findFirstEndingAfter(emptyRange.end());
    if (startIndex >= endIndex) {
      return this;
    }
    List<Segment> result = new ArrayList<>(segments);
    result.subList(startIndex, endIndex).clear();
    return new FamilyMap(result);
  }

  private int findFirstEndingAfter(byte[] key) {
    int low = 0;
    int high = segments.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isBefore(key, segments.get(middle).range().end())) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private static void addPart(List<Segment> parts, byte[] start, byte[] end, Family family) {
    if (isBefore(start, end)) {
      parts.add(new Segment(new KeyRange(start, end), family));
    }
  }
}
