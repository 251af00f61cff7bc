package io.turnstile.sql.planner;

import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.encoding.IndexCodec;
import io.turnstile.sql.executor.KeyConditions.Bound;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.statistics.IndexStatistics;
import io.turnstile.sql.statistics.StatisticsService;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the rows of an index scan from statistics and from the values of one execution.
 *
 * @param components the values of the leading components
 * @param defaultSelectivity the share of the table that the scan is assumed to read without
 *     statistics
 */
record ScanEstimator(
    TableDefinition table,
    IndexCodec index,
    List<Component> components,
    List<Bound> bounds,
    double defaultSelectivity) {
  static final double LIST_LENGTH = 5;
  static final double BOUND_SELECTIVITY = 0.15;

  /** A table is assumed to have gained this many rows, so an empty one gets a large one's plans. */
  private static final double GROWTH_ROW_COUNT = 1000;

  /** A rare value is assumed to have become as common as the mean, up to this many rows. */
  private static final double MAX_VALUE_GROWTH_ROW_COUNT = 100;

  /** More combinations of values are estimated by the mean. */
  private static final int MAX_PREFIX_COUNT = 32;

  /**
   * The values that an equality allows.
   *
   * @param expressions the values, or one array of them if {@code isArray}; empty for a subquery
   * @param isRepeated whether an earlier component comes from the same list of rows
   */
  record Component(
      List<Expression> expressions, boolean isArray, boolean isNullTest, boolean isRepeated) {}

  /**
   * @param rowCount the estimate for the table as it was sampled
   * @param paddedRowCount also allows for the rows that have been added since
   */
  record Estimate(double rowCount, double paddedRowCount, double rangeCount) {}

  /** Returns null if the table has no statistics. */
  @Nullable Estimate estimateRows(StatisticsService service, StatementValues values) {
    Map<Long, IndexStatistics> statisticsByRelationId = service.getStatistics(table);
    IndexStatistics rows = statisticsByRelationId.get(table.getPrimaryIndex().relationId());
    if (rows == null) {
      return null;
    }
    IndexStatistics statistics = statisticsByRelationId.get(index.getDefinition().relationId());
    List<byte[]> prefixes = List.of(index.startKey().toByteArray());
    int knownCount = 0;
    double rangeCount = 1;
    for (int i = 0; i < components.size(); i++) {
      Component component = components.get(i);
      List<? extends @Nullable Object> known = findValues(component, values);
      if (!component.isRepeated) {
        rangeCount *=
            known != null
                ? Math.max(1, known.size())
                : component.isArray || component.expressions.isEmpty()
                    ? LIST_LENGTH
                    : component.expressions.size();
      }
      if (knownCount == i
          && known != null
          && rangeCount <= MAX_PREFIX_COUNT
          && !component.isRepeated) {
        prefixes = extendPrefixes(prefixes, i, known, component.isNullTest);
        knownCount++;
      }
    }
    double rowCount = rangeCount * defaultSelectivity * rows.getEntryCount();
    double minRowCount = 0;
    if (statistics != null) {
      rowCount = 0;
      for (byte[] prefix : prefixes) {
        rowCount += estimatePrefix(statistics, prefix, knownCount, values);
      }
      rowCount =
          Math.min(
              statistics.getEntryCount(), rowCount * rangeCount / Math.max(1, prefixes.size()));
      minRowCount =
          bounds.isEmpty()
              ? Math.min(statistics.getMeanGroupSize(components.size()), MAX_VALUE_GROWTH_ROW_COUNT)
              : 0;
    }
    return new Estimate(
        rowCount,
        Math.max(rowCount, minRowCount) + rangeCount * defaultSelectivity * GROWTH_ROW_COUNT,
        rangeCount);
  }

  /** Returns null if the values are unknown or too many. */
  private static @Nullable List<? extends @Nullable Object> findValues(
      Component component, StatementValues values) {
    if (component.expressions.isEmpty() || component.expressions.size() > MAX_PREFIX_COUNT) {
      return null;
    }
    List<@Nullable Object> result = new ArrayList<>();
    component.expressions.forEach(expression -> result.addAll(values.findValue(expression)));
    if (result.size() < component.expressions.size()) {
      return null;
    }
    return !component.isArray ? result : result.getFirst() instanceof List<?> list ? list : null;
  }

  private List<byte[]> extendPrefixes(
      List<byte[]> prefixes,
      int componentIndex,
      List<? extends @Nullable Object> values,
      boolean isNullTest) {
    List<byte[]> result = new ArrayList<>();
    for (byte[] prefix : prefixes) {
      for (Object value : values) {
        if (value != null || isNullTest) {
          result.add(appendComponent(prefix, componentIndex, value));
        }
      }
    }
    return result;
  }

  /** Estimates the rows of one range, whose first {@code knownCount} values are {@code prefix}. */
  private double estimatePrefix(
      IndexStatistics statistics, byte[] prefix, int knownCount, StatementValues values) {
    double rowCount =
        knownCount == 0
            ? statistics.getEntryCount()
            : statistics.estimateGroupSize(prefix, knownCount);
    if (knownCount < components.size()) {
      return Math.min(rowCount, statistics.getMeanGroupSize(components.size()))
          * Math.pow(BOUND_SELECTIVITY, bounds.size());
    }
    if (bounds.isEmpty() || !statistics.hasBucketWithin(prefix)) {
      return rowCount * Math.pow(BOUND_SELECTIVITY, bounds.size());
    }
    double startRank = statistics.countEntriesBefore(prefix);
    double endRank = statistics.countEntriesBefore(appendComponent(prefix, knownCount, null));
    double selectivity = 1;
    for (Bound bound : bounds) {
      List<@Nullable Object> value = values.findValue(bound.values().getFirst());
      if (value.isEmpty()) {
        selectivity *= BOUND_SELECTIVITY;
        continue;
      }
      if (value.getFirst() == null) {
        return 0;
      }
      byte[] key = appendComponent(prefix, knownCount, value.getFirst());
      boolean isInclusive = bound.isInclusive() || bound.values().size() > 1;
      double rank =
          statistics.countEntriesBefore(
              isInclusive == bound.isLower() ? key : KeyRange.ofPrefix(key).end());
      startRank = bound.isLower() ? Math.max(startRank, rank) : startRank;
      endRank = bound.isLower() ? endRank : Math.min(endRank, rank);
    }
    return Math.max(0, endRank - startRank) * selectivity;
  }

  private byte[] appendComponent(byte[] prefix, int componentIndex, @Nullable Object value) {
    var key = new BinaryWriter(prefix.length + 24);
    key.writeRaw(prefix, 0, prefix.length);
    index.writeComponent(key, componentIndex, value);
    return key.toByteArray();
  }
}
