package io.turnstile.sql.statistics;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.encoding.IndexCodec;
import io.turnstile.sql.encoding.RowCodec;
import io.turnstile.sql.statistics.KeySampler.Sample;
import io.turnstile.transaction.KeyReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Computes the statistics of the indexes of one table from a snapshot. */
final class TableSampler {
  private static final int BUCKET_COUNT = 128;

  /** A value is common if this many sampled rows have it. */
  private static final int MIN_COMMON_SAMPLE_COUNT = 3;

  /**
   * The number of values of an index prefix whose entries are estimated, and the buckets of each.
   */
  private static final int PROBE_COUNT = 16;

  private static final int PROBE_BUCKET_COUNT = 4;

  private final TableDefinition table;
  private final KeyReader reader;
  private final KeySampler sampler;

  TableSampler(TableDefinition table, KeyReader reader, Runnable cancellationCheck) {
    this.table = table;
    this.reader = reader;
    sampler = new KeySampler(reader, cancellationCheck);
  }

  /** Returns the statistics of each published index, by relation ID. */
  Map<Long, IndexStatistics> sampleIndexes() {
    List<Sample> rows =
        sampler.sampleRanges(List.of(table.getPrimaryIndex().getKeyRange()), BUCKET_COUNT);
    Map<Long, IndexStatistics> statistics = new HashMap<>();
    for (IndexDefinition definition : listSampledIndexes(table)) {
      var index = new IndexCodec(table, definition);
      List<Sample> samples = rows;
      if (!definition.isPrimary()) {
        List<KeyRange> ranges = splitAtCommonValues(index, rows);
        samples = sampler.sampleRanges(ranges, BUCKET_COUNT + ranges.size());
      }
      statistics.put(
          definition.relationId(),
          new IndexStatistics(
              samples.stream().map(Sample::bucket).toList(), estimateGroupSizes(index, samples)));
    }
    return statistics;
  }

  static List<IndexDefinition> listSampledIndexes(TableDefinition table) {
    return table.indexes().stream().filter(IndexDefinition::isPublished).toList();
  }

  /**
   * Gives each common value of the first column a range of its own. A descent by key would miss one
   * common value among many rare ones, whereas the sampled {@code rows} show it.
   */
  private List<KeyRange> splitAtCommonValues(IndexCodec index, List<Sample> rows) {
    int columnIndex = index.getColumnIndex(0);
    if (table.columns().get(columnIndex).kind() == ColumnDefinition.Kind.INDEX_EXPRESSION) {
      return List.of(index.getRange());
    }
    var codec = new RowCodec(table);
    boolean[] isNeeded = new boolean[table.columns().size()];
    isNeeded[columnIndex] = true;
    Map<byte[], Integer> sampleCountsByPrefix = new TreeMap<>(Arrays::compareUnsigned);
    for (Sample sample : rows) {
      @Nullable Object[] row = new Object[isNeeded.length];
      codec.decodeRow(
          sample.key(), Objects.requireNonNull(reader.get(sample.key())), isNeeded, row, 0);
      BinaryWriter prefix = index.startKey();
      index.writeComponent(prefix, 0, row[columnIndex]);
      sampleCountsByPrefix.merge(prefix.toByteArray(), 1, Integer::sum);
    }
    List<KeyRange> ranges = new ArrayList<>();
    byte[] start = index.getRange().start();
    for (Map.Entry<byte[], Integer> entry : sampleCountsByPrefix.entrySet()) {
      if (entry.getValue() >= MIN_COMMON_SAMPLE_COUNT) {
        ranges.add(new KeyRange(start, entry.getKey()));
        ranges.add(KeyRange.ofPrefix(entry.getKey()));
        start = ranges.getLast().end();
      }
    }
    ranges.add(new KeyRange(start, index.getRange().end()));
    return ranges;
  }

  /**
   * Returns the mean entries per value for each prefix of the declared columns. An entry stands for
   * the reciprocal of its group's size in distinct values, so that is a harmonic mean over entries.
   */
  private List<Long> estimateGroupSizes(IndexCodec index, List<Sample> samples) {
    List<Sample> probes = selectProbes(samples);
    List<Long> meanSizes = new ArrayList<>();
    long meanSize = samples.stream().mapToLong(sample -> sample.bucket().entryCount()).sum();
    for (int length = 1; length <= index.getDeclaredComponentCount() && meanSize > 1; length++) {
      Map<byte[], Double> sizesByPrefix = new TreeMap<>(Arrays::compareUnsigned);
      double reciprocalSum = 0;
      for (Sample probe : probes) {
        reciprocalSum +=
            1 / sizesByPrefix.computeIfAbsent(getPrefix(probe.key(), length), this::estimateSize);
      }
      meanSize = Math.clamp(Math.round(probes.size() / reciprocalSum), 1, meanSize);
      meanSizes.add(meanSize);
    }
    return meanSizes;
  }

  /** Returns {@code PROBE_COUNT} samples at equal distances in entries, which can repeat. */
  private static List<Sample> selectProbes(List<Sample> samples) {
    double stride =
        samples.stream().mapToDouble(sample -> sample.bucket().entryCount()).sum() / PROBE_COUNT;
    List<Sample> probes = new ArrayList<>();
    double entryCount = 0;
    for (Sample sample : samples) {
      entryCount += sample.bucket().entryCount();
      while ((probes.size() + 0.5) * stride < entryCount) {
        probes.add(sample);
      }
    }
    return probes;
  }

  private double estimateSize(byte[] prefix) {
    return sampler.sampleRanges(List.of(KeyRange.ofPrefix(prefix)), PROBE_BUCKET_COUNT).stream()
        .mapToDouble(sample -> sample.bucket().entryCount())
        .sum();
  }

  private static byte[] getPrefix(byte[] key, int componentCount) {
    int end = KeyLayout.findComponentEnd(key, 0);
    for (int i = 0; i < componentCount; i++) {
      end = KeyLayout.findComponentEnd(key, end);
    }
    return Arrays.copyOf(key, end);
  }
}
