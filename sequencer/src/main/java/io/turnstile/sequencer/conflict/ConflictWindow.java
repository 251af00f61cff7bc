package io.turnstile.sequencer.conflict;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.sequencer.protocol.EncodedWrites;
import io.turnstile.sequencer.protocol.KeyHashes;
import io.turnstile.sequencer.protocol.ReadFootprint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The most recent writes, for the conflict check. Not thread-safe.
 *
 * <p>Writes occupy a ring in position order, and are numbered from 1. Each is linked to the
 * previous write in three hash chains: by key, by partition and by relation. A check walks a chain
 * from its newest write back to the snapshot, so its cost depends on the snapshot's age and not on
 * the window's size, and eviction costs nothing. All ranges of one chain share one walk. The check
 * can report a conflict that does not exist, but never misses one.
 */
final class ConflictWindow {
  private static final int KEY_BYTES_PER_WRITE = 32;
  private static final int MAX_STORED_KEY_BYTES = 256;
  private static final int RANGE_DELETION = -1;

  /** Receives a write that may have changed a read. */
  interface ConflictConsumer {
    void accept(long keyHash, long position, boolean isPointRead);
  }

  /** Reads that are compared with every write before it is evicted. */
  static final class Watch {
    private final ReadFootprint reads;
    private long checkedSequence;
    private long changedPosition;

    private Watch(ReadFootprint reads, long checkedSequence, long changedPosition) {
      this.reads = reads;
      this.checkedSequence = checkedSequence;
      this.changedPosition = changedPosition;
    }
  }

  /** Singly linked lists of writes, newest first, in hash buckets. */
  private final class Chains {
    private final long[] heads;
    private final int[] distances = new int[positions.length];

    Chains(int bucketCount) {
      heads = new long[bucketCount];
    }

    void link(long hash, long sequence) {
      distances[getSlot(sequence)] = (int) Math.min(sequence - getHead(hash), Integer.MAX_VALUE);
      heads[(int) hash & (heads.length - 1)] = sequence;
    }

    long getHead(long hash) {
      return heads[(int) hash & (heads.length - 1)];
    }

    long getPrevious(long sequence) {
      return sequence - distances[getSlot(sequence)];
    }
  }

  /** The newest write of one bucket of {@code chains}, or of the whole window if that is null. */
  private record ChainHead(@Nullable Chains chains, long sequence) {}

  private final long[] positions;
  private final long[] keyHashes;
  private final boolean[] isDeletion;
  private final int[] keyOffsets;
  private final short[] keyLengths;
  private final byte[] keyBytes;
  private final Chains keyChains;
  private final Chains partitionChains;
  private final Chains relationChains;
  private final Set<Watch> watches = new LinkedHashSet<>();
  private long lastSequence;
  private long evictedSequence;
  private long watchedSequence;
  private int nextKeyOffset;
  private long floorPosition;

  /** Creates a window that knows no write at or before {@code floorPosition}. */
  ConflictWindow(int writeCount, long floorPosition) {
    this.floorPosition = floorPosition;
    positions = new long[writeCount];
    keyHashes = new long[writeCount];
    isDeletion = new boolean[writeCount];
    keyOffsets = new int[writeCount];
    keyLengths = new short[writeCount];
    keyBytes = new byte[Math.max(writeCount * KEY_BYTES_PER_WRITE, 4 * MAX_STORED_KEY_BYTES)];
    keyChains = new Chains(writeCount);
    partitionChains = new Chains(writeCount / 2);
    relationChains = new Chains(Math.min(writeCount, 4096));
  }

  void addWrites(long position, EncodedWrites writes) {
    for (int i = 0; i < writes.size(); i++) {
      if (writes.isRangeDeletion(i)) {
        addRangeDeletion(position, writes.get(i));
      } else {
        long sequence =
            allocateWrite(
                position,
                writes.getKeyHashes()[i],
                writes.getLogBytes(),
                writes.getKeyOffset(i),
                writes.getKeyLength(i));
        isDeletion[getSlot(sequence)] = writes.isDeletion(i);
        partitionChains.link(writes.getPartitionHash(i), sequence);
        relationChains.link(writes.getRelationHash(i), sequence);
      }
    }
  }

  /** Returns whether the window holds every write after {@code snapshotPosition}. */
  boolean coversSnapshot(long snapshotPosition) {
    return snapshotPosition >= floorPosition;
  }

  /** Reports the writes in the window that follow the snapshot and touch {@code reads}. */
  void findConflicts(ReadFootprint reads, ConflictConsumer consumer) {
    findConflicts(reads, reads.snapshotPosition(), evictedSequence, consumer);
  }

  /** Returns the position of the key's last write in the window, or at least the snapshot's. */
  long findLastWrite(long keyHash, long snapshotPosition) {
    return findLastWrite(keyHash, snapshotPosition, evictedSequence, List.of());
  }

  /** Returns a position at or after every evicted write. */
  long getFloorPosition() {
    return floorPosition;
  }

  /** Starts to track changes to {@code reads} after {@code appendedPosition}, the log's end. */
  Watch addWatch(ReadFootprint reads, long appendedPosition) {
    var watch = new Watch(reads, lastSequence, appendedPosition);
    watches.add(watch);
    return watch;
  }

  /** Returns a position after which no write has touched the watched reads. */
  long updateWatch(Watch watch) {
    findConflicts(
        watch.reads,
        0,
        watch.checkedSequence,
        (_, position, _) -> watch.changedPosition = Math.max(watch.changedPosition, position));
    watch.checkedSequence = lastSequence;
    return watch.changedPosition;
  }

  void removeWatch(Watch watch) {
    watches.remove(watch);
  }

  private void findConflicts(
      ReadFootprint reads, long afterPosition, long afterSequence, ConflictConsumer consumer) {
    for (long keyHash : reads.points().values()) {
      long position =
          findLastWrite(keyHash, afterPosition, afterSequence, reads.includedPositions());
      if (position > afterPosition) {
        consumer.accept(keyHash, position, true);
      }
    }
    if (reads.ranges().isEmpty()) {
      return;
    }
    Map<ChainHead, List<KeyRange>> rangesByChain = new LinkedHashMap<>();
    for (KeyRange range : reads.ranges()) {
      ChainHead head = findChainHead(range);
      if (isAfter(head.sequence(), afterPosition, afterSequence)
          && Arrays.compareUnsigned(range.start(), range.end()) < 0) {
        rangesByChain.computeIfAbsent(head, _ -> new ArrayList<>()).add(range);
      }
    }
    rangesByChain.forEach(
        (head, ranges) -> {
          List<KeyRange> disjointRanges = mergeRanges(ranges);
          Chains chains = head.chains();
          for (long sequence = head.sequence();
              isAfter(sequence, afterPosition, afterSequence);
              sequence = chains == null ? sequence - 1 : chains.getPrevious(sequence)) {
            int slot = getSlot(sequence);
            if (mayAnyContainKey(disjointRanges, slot)
                && !reads.includedPositions().contains(positions[slot])) {
              consumer.accept(keyHashes[slot], positions[slot], false);
            }
          }
        });
  }

  private boolean isAfter(long sequence, long afterPosition, long afterSequence) {
    return sequence > afterSequence && positions[getSlot(sequence)] > afterPosition;
  }

  private ChainHead findChainHead(KeyRange range) {
    if (KeyLayout.isWithinOnePartition(range)) {
      return new ChainHead(
          partitionChains, partitionChains.getHead(KeyLayout.hashPartition(range.start())));
    }
    return KeyHashes.isWithinOneRelation(range)
        ? new ChainHead(
            relationChains, relationChains.getHead(KeyHashes.hashRelation(range.start())))
        : new ChainHead(null, lastSequence);
  }

  /** Sorts {@code ranges}, and returns their union as disjoint ranges in ascending order. */
  private static List<KeyRange> mergeRanges(List<KeyRange> ranges) {
    ranges.sort(Comparator.comparing(KeyRange::start, Arrays::compareUnsigned));
    List<KeyRange> merged = new ArrayList<>();
    for (KeyRange range : ranges) {
      if (merged.isEmpty() || Arrays.compareUnsigned(merged.getLast().end(), range.start()) < 0) {
        merged.add(range);
      } else if (Arrays.compareUnsigned(merged.getLast().end(), range.end()) < 0) {
        merged.add(new KeyRange(merged.removeLast().start(), range.end()));
      }
    }
    return merged;
  }

  /**
   * Checks the first of {@code disjointRanges} that ends after the stored key. If a truncated key
   * can be in a later range, its prefix also matches that one.
   */
  private boolean mayAnyContainKey(List<KeyRange> disjointRanges, int slot) {
    int from = keyOffsets[slot];
    int to = from + Math.max(0, keyLengths[slot]);
    int low = 0;
    int high = disjointRanges.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      byte[] end = disjointRanges.get(middle).end();
      if (Arrays.compareUnsigned(keyBytes, from, to, end, 0, end.length) < 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return mayContainKey(disjointRanges.get(low), slot);
  }

  private long findLastWrite(
      long keyHash, long afterPosition, long afterSequence, List<Long> ignoredPositions) {
    for (long sequence = keyChains.getHead(keyHash);
        sequence > afterSequence && positions[getSlot(sequence)] > afterPosition;
        sequence = keyChains.getPrevious(sequence)) {
      int slot = getSlot(sequence);
      if ((keyHashes[slot] == keyHash
              || (KeyHashes.toExistenceHash(keyHashes[slot]) == keyHash && isDeletion[slot]))
          && !ignoredPositions.contains(positions[slot])) {
        return positions[slot];
      }
    }
    return afterPosition;
  }

  private boolean mayContainKey(KeyRange range, int slot) {
    int length = keyLengths[slot];
    if (length == RANGE_DELETION) {
      return true;
    }
    int from = keyOffsets[slot];
    // A truncated key is a prefix of the real key, so it is compared with a prefix of the start.
    int startLength =
        length < MAX_STORED_KEY_BYTES
            ? range.start().length
            : Math.min(range.start().length, length);
    return Arrays.compareUnsigned(keyBytes, from, from + length, range.start(), 0, startLength) >= 0
        && Arrays.compareUnsigned(keyBytes, from, from + length, range.end(), 0, range.end().length)
            < 0;
  }

  private void addRangeDeletion(long position, Mutation deletion) {
    byte[] start = deletion.key();
    if (KeyHashes.isWithinOneRelation(new KeyRange(start, deletion.value()))) {
      long sequence =
          allocateWrite(position, KeyHashes.hashRelation(start), start, 0, start.length);
      isDeletion[getSlot(sequence)] = false;
      keyLengths[getSlot(sequence)] = RANGE_DELETION;
    } else {
      floorPosition = position;
      watches.forEach(watch -> watch.changedPosition = position);
    }
  }

  private long allocateWrite(
      long position, long keyHash, byte[] source, int keyOffset, int keyLength) {
    int length = Math.min(keyLength, MAX_STORED_KEY_BYTES);
    if (nextKeyOffset + length > keyBytes.length) {
      evictKeysBefore(keyBytes.length + 1);
      nextKeyOffset = 0;
    }
    evictKeysBefore(nextKeyOffset + length);
    if (lastSequence - evictedSequence == positions.length) {
      evictOldestWrite();
    }
    int slot = getSlot(++lastSequence);
    positions[slot] = position;
    keyHashes[slot] = keyHash;
    keyOffsets[slot] = nextKeyOffset;
    keyLengths[slot] = (short) length;
    System.arraycopy(source, keyOffset, keyBytes, nextKeyOffset, length);
    nextKeyOffset += length;
    keyChains.link(keyHash, lastSequence);
    return lastSequence;
  }

  /** Evicts the writes whose keys start from {@code nextKeyOffset} to {@code endOffset}. */
  private void evictKeysBefore(int endOffset) {
    while (evictedSequence < lastSequence) {
      int offset = keyOffsets[getSlot(evictedSequence + 1)];
      if (offset < nextKeyOffset || offset >= endOffset) {
        return;
      }
      evictOldestWrite();
    }
  }

  private void evictOldestWrite() {
    if (evictedSequence >= watchedSequence) {
      watches.forEach(this::updateWatch);
      watchedSequence = lastSequence;
    }
    floorPosition = Math.max(floorPosition, positions[getSlot(++evictedSequence)]);
  }

  private int getSlot(long sequence) {
    return (int) sequence & (positions.length - 1);
  }
}
