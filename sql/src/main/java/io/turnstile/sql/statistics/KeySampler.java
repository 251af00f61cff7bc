package io.turnstile.sql.statistics;

import io.turnstile.log.Hashes;
import io.turnstile.log.KeyRange;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.KeyReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * Estimates the entries of key ranges with a number of seeks that is logarithmic in their size. The
 * keys form a binary trie. Its top levels become the buckets, and a random descent from each bucket
 * estimates its size (Knuth's estimator): the size of the leaf, doubled for each branch. The result
 * depends only on the keys. See journal/planner-statistics.md.
 */
final class KeySampler {
  private static final int MAX_LEAF_SIZE = 8;

  /** Keeps the weight of a descent far below the range of a {@code long}. */
  private static final int MAX_WEIGHT_BITS = 48;

  /** A bucket, and one of its keys. */
  @SuppressWarnings("ArrayRecordComponent")
  record Sample(Bucket bucket, byte[] key) {}

  /** A subtree with at least one key; {@code firstKeys} are all of its keys if it is a leaf. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Subtree(List<byte[]> firstKeys, byte[] lastKey) {
    boolean isLeaf() {
      return firstKeys.size() <= MAX_LEAF_SIZE;
    }

    /** Returns the lower bound of the right child, at the first bit in which the keys differ. */
    byte[] getSplitKey() {
      byte[] firstKey = firstKeys.getFirst();
      int offset = Arrays.mismatch(firstKey, lastKey);
      byte[] splitKey = Arrays.copyOf(lastKey, offset + 1);
      if (offset < firstKey.length) {
        splitKey[offset] &=
            (byte) -Integer.highestOneBit((firstKey[offset] ^ lastKey[offset]) & 0xFF);
      }
      return splitKey;
    }
  }

  private final KeyReader reader;
  private final Runnable cancellationCheck;

  /** {@code reader} must be a snapshot. */
  KeySampler(KeyReader reader, Runnable cancellationCheck) {
    this.reader = reader;
    this.cancellationCheck = cancellationCheck;
  }

  /**
   * Returns about {@code bucketCount} samples in ascending order. No bucket spans two of the
   * disjoint {@code ranges}.
   */
  List<Sample> sampleRanges(List<KeyRange> ranges, int bucketCount) {
    Queue<Subtree> pending = new ArrayDeque<>();
    for (KeyRange range : ranges) {
      List<byte[]> firstKeys = readKeys(range, false, MAX_LEAF_SIZE + 1);
      if (!firstKeys.isEmpty()) {
        pending.add(createSubtree(firstKeys, range.end()));
      }
    }
    List<Subtree> subtrees = new ArrayList<>();
    while (!pending.isEmpty() && pending.size() + subtrees.size() < bucketCount) {
      Subtree subtree = pending.remove();
      if (subtree.firstKeys.size() == 1) {
        subtrees.add(subtree);
      } else {
        pending.add(getLeftChild(subtree));
        pending.add(getRightChild(subtree));
      }
    }
    subtrees.addAll(pending);
    subtrees.sort(Comparator.comparing(Subtree::lastKey, Arrays::compareUnsigned));
    return subtrees.stream().map(this::sampleSubtree).toList();
  }

  private Sample sampleSubtree(Subtree root) {
    var random = new SplittableRandom(Hashes.hashBytes(root.firstKeys.getFirst(), 0));
    Subtree subtree = root;
    long weight = 1;
    long passedCount = 0;
    while (!subtree.isLeaf() && weight < 1L << MAX_WEIGHT_BITS) {
      Subtree right = getRightChild(subtree);
      int leftKeyCount = listKeysBeforeSplit(subtree).size();
      // A child whose size is known is counted, which removes most of an uneven trie's variance.
      if (leftKeyCount <= MAX_LEAF_SIZE) {
        passedCount += weight * leftKeyCount;
        subtree = right;
      } else if (right.isLeaf()) {
        passedCount += weight * right.firstKeys.size();
        subtree = getLeftChild(subtree);
      } else {
        weight *= 2;
        subtree = random.nextBoolean() ? right : getLeftChild(subtree);
      }
    }
    List<byte[]> keys = subtree.firstKeys;
    return new Sample(
        new Bucket(root.firstKeys.getFirst(), root.lastKey, passedCount + weight * keys.size()),
        keys.get(random.nextInt(keys.size())));
  }

  private Subtree getLeftChild(Subtree parent) {
    return createSubtree(listKeysBeforeSplit(parent), parent.getSplitKey());
  }

  private Subtree getRightChild(Subtree parent) {
    List<byte[]> keys = parent.firstKeys;
    return new Subtree(
        parent.isLeaf()
            ? keys.subList(listKeysBeforeSplit(parent).size(), keys.size())
            : readKeys(
                new KeyRange(parent.getSplitKey(), KeyRange.ofPrefix(parent.lastKey).end()),
                false,
                MAX_LEAF_SIZE + 1),
        parent.lastKey);
  }

  private static List<byte[]> listKeysBeforeSplit(Subtree subtree) {
    byte[] splitKey = subtree.getSplitKey();
    return subtree.firstKeys.stream()
        .takeWhile(key -> Arrays.compareUnsigned(key, splitKey) < 0)
        .toList();
  }

  private Subtree createSubtree(List<byte[]> firstKeys, byte[] endKey) {
    return new Subtree(
        firstKeys,
        firstKeys.size() <= MAX_LEAF_SIZE
            ? firstKeys.getLast()
            : readKeys(new KeyRange(firstKeys.getLast(), endKey), true, 1).getFirst());
  }

  private List<byte[]> readKeys(KeyRange range, boolean isReverse, int maxKeyCount) {
    cancellationCheck.run();
    List<byte[]> keys = new ArrayList<>();
    try (KeyValueIterator entries = reader.scan(range, isReverse)) {
      while (keys.size() < maxKeyCount && entries.advance()) {
        keys.add(entries.getKey());
      }
    }
    return keys;
  }
}
