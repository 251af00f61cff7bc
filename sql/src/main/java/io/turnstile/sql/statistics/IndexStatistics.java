package io.turnstile.sql.statistics;

import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** A histogram of the encoded keys of one index, and the entries per value. Immutable. */
public final class IndexStatistics {
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_KEY_BYTES = 96;

  /** In ascending order. Keys are truncated to {@code MAX_KEY_BYTES}. */
  private final List<Bucket> buckets;

  /**
   * Element {@code i} is the mean number of entries that share their first {@code i + 1} values.
   */
  private final List<Long> meanGroupSizes;

  /** Element {@code i} is the number of entries in the buckets before index {@code i}. */
  private final double[] cumulativeCounts;

  IndexStatistics(List<Bucket> buckets, List<Long> meanGroupSizes) {
    this.buckets =
        buckets.stream()
            .map(
                bucket ->
                    new Bucket(
                        truncateKey(bucket.firstKey()),
                        truncateKey(bucket.lastKey()),
                        bucket.entryCount()))
            .toList();
    this.meanGroupSizes = List.copyOf(meanGroupSizes);
    cumulativeCounts = new double[buckets.size() + 1];
    for (int i = 0; i < buckets.size(); i++) {
      cumulativeCounts[i + 1] = cumulativeCounts[i] + buckets.get(i).entryCount();
    }
  }

  private static byte[] truncateKey(byte[] key) {
    return key.length <= MAX_KEY_BYTES ? key : Arrays.copyOf(key, MAX_KEY_BYTES);
  }

  public double getEntryCount() {
    return cumulativeCounts[buckets.size()];
  }

  /** Returns the mean number of entries that share their first {@code componentCount} values. */
  public double getMeanGroupSize(int componentCount) {
    if (componentCount == 0) {
      return getEntryCount();
    }
    return componentCount <= meanGroupSizes.size() ? meanGroupSizes.get(componentCount - 1) : 1;
  }

  /** Estimates the entries that begin with the {@code componentCount} values in {@code prefix}. */
  public double estimateGroupSize(byte[] prefix, int componentCount) {
    double meanSize = getMeanGroupSize(componentCount);
    if (prefix.length > MAX_KEY_BYTES) {
      return meanSize;
    }
    KeyRange range = KeyRange.ofPrefix(prefix);
    double entryCount = 0;
    for (int i = findBucket(prefix);
        i < buckets.size() && Arrays.compareUnsigned(buckets.get(i).firstKey(), range.end()) < 0;
        i++) {
      Bucket bucket = buckets.get(i);
      entryCount +=
          bucket.isWithin(range)
              ? bucket.entryCount()
              : Math.min(meanSize, (double) bucket.entryCount());
    }
    return entryCount;
  }

  /** Returns whether the histogram describes the distribution of the keys after {@code prefix}. */
  public boolean hasBucketWithin(byte[] prefix) {
    KeyRange range = KeyRange.ofPrefix(prefix);
    int index = findBucket(prefix);
    return buckets.subList(index, Math.min(index + 2, buckets.size())).stream()
        .anyMatch(bucket -> bucket.isWithin(range));
  }

  /** Estimates the entries whose keys precede {@code key}. */
  public double countEntriesBefore(byte[] key) {
    int index = findBucket(key);
    return cumulativeCounts[index]
        + (index < buckets.size() ? buckets.get(index).countEntriesBefore(key) : 0);
  }

  /** Returns the index of the first bucket that does not end before {@code key}. */
  private int findBucket(byte[] key) {
    int low = 0;
    int high = buckets.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(buckets.get(middle).lastKey(), key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  byte[] encode() {
    var output = new BinaryWriter(1024);
    output.writeByte(FORMAT_VERSION);
    output.writeVarLong(buckets.size());
    for (Bucket bucket : buckets) {
      output.writeBytes(bucket.firstKey());
      output.writeBytes(bucket.lastKey());
      output.writeVarLong(bucket.entryCount());
    }
    output.writeVarLong(meanGroupSizes.size());
    meanGroupSizes.forEach(output::writeVarLong);
    return output.toByteArray();
  }

  /** Returns empty for another format version, because statistics can be collected again. */
  static Optional<IndexStatistics> decode(byte[] value) {
    var input = new BinaryReader(value);
    if (input.readUnsignedByte() != FORMAT_VERSION) {
      return Optional.empty();
    }
    List<Bucket> buckets = new ArrayList<>();
    for (long i = input.readVarLong(); i > 0; i--) {
      buckets.add(new Bucket(input.readBytes(), input.readBytes(), input.readVarLong()));
    }
    List<Long> meanGroupSizes = new ArrayList<>();
    for (long i = input.readVarLong(); i > 0; i--) {
      meanGroupSizes.add(input.readVarLong());
    }
    return Optional.of(new IndexStatistics(buckets, meanGroupSizes));
  }
}
