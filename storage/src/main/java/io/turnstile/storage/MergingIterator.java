package io.turnstile.storage;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Merges iterators over disjoint sets of keys, and owns them. It is a tournament tree that compares
 * the first 8 bytes of the keys as integers, and the arrays only if those are equal.
 */
final class MergingIterator implements KeyValueIterator {
  private final KeyValueIterator[] inputs;
  private final boolean isReverse;

  /** Each input's current key, or null at its end. */
  private final byte[] @Nullable [] keys;

  /** Ascends, as a signed integer, in the order of the scan. */
  private final long[] prefixes;

  /**
   * For each node, the index of the input with the first key below it. The root is node 1, the
   * children of node {@code n} are {@code 2n} and {@code 2n + 1}, and the last half are the leaves.
   */
  private final int[] winners;

  private int positionedCount;

  MergingIterator(List<KeyValueIterator> inputs, boolean isReverse) {
    this.inputs = inputs.toArray(KeyValueIterator[]::new);
    this.isReverse = isReverse;
    keys = new byte[inputs.size()][];
    prefixes = new long[inputs.size()];
    winners = new int[2 * inputs.size()];
  }

  /** An input that throws is advanced again by the next call, which cannot omit its entries. */
  @Override
  public boolean advance() {
    if (inputs.length == 0) {
      return false;
    }
    if (positionedCount < inputs.length) {
      buildTree();
    } else if (keys[winners[1]] != null) {
      int winner = winners[1];
      advanceInput(winner);
      for (int node = inputs.length + winner; node > 1; node >>= 1) {
        winner = selectFirst(winner, winners[node ^ 1]);
        winners[node >> 1] = winner;
      }
    }
    return keys[winners[1]] != null;
  }

  @Override
  public byte[] getKey() {
    return Objects.requireNonNull(keys[winners[1]], "the iterator has no current entry");
  }

  @Override
  public byte[] getValue() {
    return inputs[winners[1]].getValue();
  }

  @Override
  public void close() {
    for (KeyValueIterator input : inputs) {
      input.close();
    }
  }

  private void buildTree() {
    for (; positionedCount < inputs.length; positionedCount++) {
      advanceInput(positionedCount);
      winners[inputs.length + positionedCount] = positionedCount;
    }
    for (int node = inputs.length - 1; node >= 1; node--) {
      winners[node] = selectFirst(winners[2 * node], winners[2 * node + 1]);
    }
  }

  private void advanceInput(int index) {
    byte[] key = inputs[index].advance() ? inputs[index].getKey() : null;
    keys[index] = key;
    prefixes[index] =
        key == null
            ? Long.MAX_VALUE
            : KeyPrefixes.readPrefix(key, 0, key.length)
                ^ (isReverse ? Long.MAX_VALUE : Long.MIN_VALUE);
  }

  private int selectFirst(int left, int right) {
    if (prefixes[left] != prefixes[right]) {
      return prefixes[left] < prefixes[right] ? left : right;
    }
    byte[] leftKey = keys[left];
    byte[] rightKey = keys[right];
    if (leftKey == null || rightKey == null) {
      return leftKey == null ? right : left;
    }
    return (Arrays.compareUnsigned(leftKey, rightKey) < 0) != isReverse ? left : right;
  }
}
