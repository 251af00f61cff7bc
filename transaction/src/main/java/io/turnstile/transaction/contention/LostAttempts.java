package io.turnstile.transaction.contention;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.transaction.snapshot.Keys;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The accesses of the consecutive attempts that have lost a conflict, which the next one locks.
 *
 * @param statementIds the statements by which a retry is recognized
 * @param reads the newest first, as far as they fit into {@link #MAX_LIST_BYTES}
 * @param writes single keys, likewise
 * @param lostPrefixes for each relation with a changed read, the key prefix of all reads there
 * @param largeRelationIds the relations of the attempts whose writes were too many to list
 * @param canWait false if one of them had a statement that refuses to wait for locks
 */
public record LostAttempts(
    int count,
    Set<Long> statementIds,
    List<KeyRange> reads,
    List<KeyRange> writes,
    Map<Long, byte[]> lostPrefixes,
    Set<Long> largeRelationIds,
    boolean canWait) {
  /** An attempt with more writes than this is large. */
  public static final int MAX_WRITE_COUNT = 512;

  static final LostAttempts NONE =
      new LostAttempts(0, Set.of(), List.of(), List.of(), Map.of(), Set.of(), true);

  /** After this many losses the lists have proved incomplete, and what encloses them is locked. */
  private static final int LOSS_COUNT_TO_WIDEN = 3;

  private static final int MAX_LIST_BYTES = 64 << 10;
  private static final int RANGE_OVERHEAD_BYTES = 64;

  private static final Comparator<KeyRange> RANGE_ORDER =
      Comparator.comparing(KeyRange::start, Arrays::compareUnsigned)
          .thenComparing(KeyRange::end, Arrays::compareUnsigned);

  /**
   * One attempt.
   *
   * @param lostRelationIds where a read has changed; all its relations if it is large
   * @param isLarge whether {@code writtenKeys} is incomplete
   * @param definitionRelationId a relation that is not lockable as a whole, but whose keys are
   */
  public record Loss(
      Set<Long> statementIds,
      List<KeyRange> reads,
      List<byte[]> writtenKeys,
      Set<Long> lostRelationIds,
      boolean isLarge,
      OptionalLong definitionRelationId) {}

  LostAttempts add(Loss loss, boolean couldLossWait, LongPredicate isLockable) {
    Map<Long, byte[]> prefixes = new TreeMap<>(lostPrefixes);
    Set<Long> relationIds = new HashSet<>(largeRelationIds);
    for (long relationId : loss.lostRelationIds) {
      if (isLockable.test(relationId) && loss.isLarge) {
        relationIds.add(relationId);
      } else if (isLockable.test(relationId)) {
        loss.reads.stream()
            .filter(read -> Keys.getRelationId(read.start()) == relationId)
            .forEach(read -> prefixes.compute(relationId, (_, prefix) -> enclose(prefix, read)));
      }
    }
    Stream<KeyRange> newWrites =
        loss.writtenKeys.stream()
            .filter(
                key ->
                    isLockable.test(Keys.getRelationId(key))
                        || loss.definitionRelationId.equals(
                            OptionalLong.of(Keys.getRelationId(key))))
            .map(key -> new KeyRange(key, KeyLayout.getSuccessor(key)));
    return new LostAttempts(
        count + 1,
        loss.statementIds,
        listFirstRanges(Stream.concat(loss.reads.stream(), reads.stream())),
        listFirstRanges(Stream.concat(newWrites, writes.stream())),
        prefixes,
        relationIds,
        canWait && couldLossWait);
  }

  long estimateListBytes() {
    return Stream.concat(reads.stream(), writes.stream())
        .mapToLong(LostAttempts::estimateBytes)
        .sum();
  }

  /** Keeps the count and the prefixes, so that further losses still widen the locks. */
  LostAttempts withoutLists() {
    return new LostAttempts(
        count, statementIds, List.of(), List.of(), lostPrefixes, largeRelationIds, canWait);
  }

  boolean isRetriedBy(long statementId) {
    return statementIds.contains(statementId);
  }

  public List<KeyRange> listReadsToLock() {
    return isWidened()
        ? Stream.concat(lostPrefixes.values().stream().map(KeyRange::ofPrefix), reads.stream())
            .toList()
        : reads;
  }

  /** Returns the relations that the retry locks as a whole, as a schema change does. */
  public Set<Long> getRelationIdsToLock() {
    return isWidened() ? largeRelationIds : Set.of();
  }

  private boolean isWidened() {
    return count >= LOSS_COUNT_TO_WIDEN;
  }

  /** Returns the longest prefix of whole components that covers {@code prefix} and {@code read}. */
  private static byte[] enclose(byte @Nullable [] prefix, KeyRange read) {
    List<byte[]> candidates = Keys.getPrefixes(prefix == null ? read.start() : prefix);
    for (byte[] candidate : candidates.reversed()) {
      KeyRange range = KeyRange.ofPrefix(candidate);
      if (range.contains(read.start()) && Arrays.compareUnsigned(read.end(), range.end()) <= 0) {
        return candidate;
      }
    }
    return candidates.getFirst();
  }

  /** The result is in key order, which forms no cycle with other lockers that use it. */
  private static List<KeyRange> listFirstRanges(Stream<KeyRange> ranges) {
    Set<KeyRange> listed = new TreeSet<>(RANGE_ORDER);
    int sizeBytes = 0;
    for (var iterator = ranges.iterator(); iterator.hasNext() && sizeBytes < MAX_LIST_BYTES; ) {
      KeyRange range = iterator.next();
      if (listed.add(range)) {
        sizeBytes += estimateBytes(range);
      }
    }
    return List.copyOf(listed);
  }

  private static int estimateBytes(KeyRange range) {
    return RANGE_OVERHEAD_BYTES + range.start().length + range.end().length;
  }
}
