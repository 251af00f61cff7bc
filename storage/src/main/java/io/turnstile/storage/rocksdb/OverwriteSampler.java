package io.turnstile.storage.rocksdb;

import io.turnstile.log.KeyLayout;
import io.turnstile.storage.rocksdb.DeadRowEstimate.TableFile;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Distinguishes overwrites from inserts, which the metadata of overlapping table files cannot: the
 * files of a concurrent load overlap, but have no key in common. See journal/space-reclamation.md.
 * Not thread-safe.
 */
final class OverwriteSampler {
  private static final Logger logger = LoggerFactory.getLogger(OverwriteSampler.class);
  private static final int SAMPLED_KEY_COUNT = 32;

  /** Limits the time for which one search delays the maintenance of the other shards. */
  private static final int MAX_PAIR_COUNT_PER_SEARCH = 8;

  private record FilePair(String newerPath, String olderPath) {}

  private final Map<FilePair, Boolean> resultByPair = new HashMap<>();
  private int remainingPairCount;

  /** Begins a search of the files at {@code livePaths}, and discards the results for others. */
  void startSearch(Set<String> livePaths) {
    remainingPairCount = MAX_PAIR_COUNT_PER_SEARCH;
    resultByPair
        .keySet()
        .removeIf(
            pair -> !livePaths.contains(pair.newerPath()) || !livePaths.contains(pair.olderPath()));
  }

  /** Returns whether this search has reached its limit, so that pairs may remain unsampled. */
  boolean isSearchExhausted() {
    return remainingPairCount == 0;
  }

  /**
   * Returns whether {@code older} has one of the keys sampled from {@code newer}, which overlaps
   * it. Returns false if the search is exhausted, or if a read fails.
   */
  boolean hasOverwrites(TableFile newer, TableFile older) {
    var pair = new FilePair(newer.path(), older.path());
    if (!resultByPair.containsKey(pair) && !isSearchExhausted()) {
      remainingPairCount--;
      resultByPair.put(pair, hasCommonSampledKey(newer, older));
    }
    return resultByPair.getOrDefault(pair, false);
  }

  private static boolean hasCommonSampledKey(TableFile newer, TableFile older) {
    byte[] firstKey =
        Arrays.compareUnsigned(newer.firstKey(), older.firstKey()) > 0
            ? newer.firstKey()
            : older.firstKey();
    byte[] lastKey =
        Arrays.compareUnsigned(newer.lastKey(), older.lastKey()) < 0
            ? newer.lastKey()
            : older.lastKey();
    try (var options = new Options();
        var upperBound = new Slice(KeyLayout.getSuccessor(lastKey));
        var readOptions = new ReadOptions().setFillCache(false).setIterateUpperBound(upperBound);
        var newerReader = new SstFileReader(options);
        var olderReader = new SstFileReader(options)) {
      newerReader.open(newer.path());
      olderReader.open(older.path());
      try (SstFileReaderIterator newerEntries = newerReader.newIterator(readOptions);
          SstFileReaderIterator olderEntries = olderReader.newIterator(readOptions)) {
        for (int index = 0; index < SAMPLED_KEY_COUNT; index++) {
          newerEntries.seek(interpolateKey(firstKey, lastKey, index));
          if (newerEntries.isValid()) {
            byte[] key = newerEntries.key();
            olderEntries.seek(key);
            if (olderEntries.isValid() && Arrays.equals(olderEntries.key(), key)) {
              return true;
            }
          }
        }
      }
    } catch (RocksDBException e) {
      // A compaction can have deleted a file. The scrub and reads report a damaged one.
      logger.debug("Cannot sample the keys of {} and {}", newer.path(), older.path(), e);
    }
    return false;
  }

  /** Returns the key at {@code index} of those evenly spaced from the first to the last key. */
  private static byte[] interpolateKey(byte[] firstKey, byte[] lastKey, int index) {
    if (index == 0 || index == SAMPLED_KEY_COUNT - 1) {
      return index == 0 ? firstKey : lastKey;
    }
    int length = Math.max(firstKey.length, lastKey.length);
    var first = new BigInteger(1, Arrays.copyOf(firstKey, length));
    var last = new BigInteger(1, Arrays.copyOf(lastKey, length));
    byte[] digits =
        last.subtract(first)
            .multiply(BigInteger.valueOf(index))
            .divide(BigInteger.valueOf(SAMPLED_KEY_COUNT - 1))
            .add(first)
            .toByteArray();
    // The array omits leading zeros, and can have an extra byte for the sign.
    int digitCount = Math.min(digits.length, length);
    return ByteBuffer.allocate(length)
        .put(length - digitCount, digits, digits.length - digitCount, digitCount)
        .array();
  }
}
