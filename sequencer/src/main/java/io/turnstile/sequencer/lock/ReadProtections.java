package io.turnstile.sequencer.lock;

import io.turnstile.log.KeyRange;
import io.turnstile.sequencer.protocol.EncodedWrites;
import io.turnstile.sequencer.protocol.KeyHashes;
import io.turnstile.sequencer.protocol.ReadFootprint;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The read sets of transactions that would otherwise starve. Each protector holds a lock of its
 * own, and a writer into its reads queues for that lock, so deadlock detection needs no special
 * case. Like all locks, protections only reduce conflicts. Not thread-safe.
 */
public final class ReadProtections {
  private static final class Protection {
    private final long lockHash;
    private final Set<Long> keyHashes = new HashSet<>();

    /** Maps the start of each of the disjoint ranges to its exclusive end. */
    private final NavigableMap<byte[], byte[]> rangeEnds = new TreeMap<>(Arrays::compareUnsigned);

    private boolean isCommitting;

    Protection(long lockHash) {
      this.lockHash = lockHash;
    }

    void addRange(KeyRange range) {
      if (Arrays.compareUnsigned(range.start(), range.end()) >= 0) {
        return;
      }
      byte[] start =
          containsInRange(range.start()) ? rangeEnds.floorKey(range.start()) : range.start();
      byte[] end =
          containsInRange(range.end()) ? rangeEnds.floorEntry(range.end()).getValue() : range.end();
      rangeEnds.subMap(start, end).clear();
      rangeEnds.put(start, end);
    }

    boolean containsAnyHash(Set<Long> hashes) {
      return hashes.size() < keyHashes.size()
          ? hashes.stream().anyMatch(keyHashes::contains)
          : keyHashes.stream().anyMatch(hashes::contains);
    }

    boolean containsAnyInRange(NavigableSet<byte[]> keys) {
      return keys.size() < rangeEnds.size()
          ? keys.stream().anyMatch(this::containsInRange)
          : rangeEnds.keySet().stream()
              .map(keys::ceiling)
              .anyMatch(key -> key != null && containsInRange(key));
    }

    /** Any publication in a relation makes its readers repeat their reads. */
    boolean blocksPublication(KeyRange range) {
      return overlapsRange(range)
          || (isCommitting && keyHashes.contains(KeyHashes.hashRelation(range.start())));
    }

    boolean overlapsRange(KeyRange range) {
      Map.Entry<byte[], byte[]> last = rangeEnds.lowerEntry(range.end());
      return last != null && Arrays.compareUnsigned(range.start(), last.getValue()) < 0;
    }

    boolean containsInRange(byte[] key) {
      Map.Entry<byte[], byte[]> range = rangeEnds.floorEntry(key);
      return range != null && Arrays.compareUnsigned(key, range.getValue()) < 0;
    }
  }

  private final LockTable lockTable;
  private final Map<LockTable.Owner, Protection> protections = new LinkedHashMap<>();
  private long nextLockHash;

  public ReadProtections(LockTable lockTable) {
    this.lockTable = lockTable;
  }

  /** Adds to the reads that {@code owner} protects. */
  public void protectReads(LockTable.Owner owner, ReadFootprint reads) {
    Protection protection = protections.get(owner);
    if (protection == null || !lockTable.isHeldBy(protection.lockHash, owner)) {
      protection = new Protection(nextLockHash++);
      protections.put(owner, protection);
    }
    lockTable.tryAcquire(owner, protection.lockHash);
    Arrays.stream(reads.points().values()).forEach(protection.keyHashes::add);
    reads.ranges().forEach(protection::addRange);
    protection.isCommitting = false;
  }

  /** Like {@link #protectReads}, and also delays all publications in the reads' relations. */
  public void protectCommit(LockTable.Owner owner, ReadFootprint reads) {
    protectReads(owner, reads);
    Objects.requireNonNull(protections.get(owner)).isCommitting = true;
  }

  public boolean isEmpty() {
    return protections.isEmpty();
  }

  public void releaseReads(LockTable.Owner owner) {
    protections.remove(owner);
  }

  /** Like {@link #releaseReads}, and also resumes the writers that wait for the protection. */
  public void releaseReadsAndLock(LockTable.Owner owner) {
    Protection protection = protections.remove(owner);
    if (protection != null) {
      lockTable.releaseKeys(owner, new long[] {protection.lockHash});
    }
  }

  /** Returns the locks of the others that protect a point read of any of {@code keyHashes}. */
  public long[] findLocksOfKeys(LockTable.Owner writer, long[] keyHashes) {
    return findLocks(
        writer,
        protection ->
            !protection.keyHashes.isEmpty()
                && Arrays.stream(keyHashes).anyMatch(protection.keyHashes::contains));
  }

  /** Returns the locks of the others whose protections block a publication of {@code ranges}. */
  public long[] findLocksOfRanges(LockTable.Owner writer, List<KeyRange> ranges) {
    return findLocks(writer, protection -> ranges.stream().anyMatch(protection::blocksPublication));
  }

  private long[] findLocks(LockTable.Owner writer, Predicate<Protection> isBlocking) {
    return protections.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(writer))
        .filter(entry -> lockTable.isHeldBy(entry.getValue().lockHash, entry.getKey()))
        .map(Map.Entry::getValue)
        .filter(isBlocking)
        .mapToLong(protection -> protection.lockHash)
        .toArray();
  }

  /**
   * Passes to {@code consumer} the locks that {@code writer} needs for {@code writes}. Each
   * protection costs one lookup for each of its reads or for each write, whichever are fewer.
   */
  public void findBlockingLocks(
      LockTable.@Nullable Owner writer, EncodedWrites writes, LongConsumer consumer) {
    Set<Long> writtenHashes = new HashSet<>();
    NavigableSet<byte[]> writtenKeys = new TreeSet<>(Arrays::compareUnsigned);
    for (int i = 0; i < writes.size(); i++) {
      writtenHashes.add(writes.getKeyHashes()[i]);
      writtenKeys.add(writes.getKey(i));
    }
    protections.forEach(
        (owner, protection) -> {
          if (!owner.equals(writer)
              && lockTable.isHeldBy(protection.lockHash, owner)
              && (protection.containsAnyHash(writtenHashes)
                  || protection.containsAnyInRange(writtenKeys))) {
            consumer.accept(protection.lockHash);
          }
        });
  }
}
