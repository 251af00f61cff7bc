package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.sort.RowIndex;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A hash table from keys to rows, which becomes a {@link RowIndex} when it is large. */
final class RowTable {
  @SuppressWarnings("ArrayRecordComponent")
  private record Bucket(@Nullable Object[] keyValues, List<@Nullable Object[]> rows) {}

  private final MemoryReservation memory;
  private final List<Expression> keys;
  private Map<Object, Bucket> buckets = new HashMap<>();
  private long bucketBytes;
  private @Nullable RowIndex index;

  RowTable(MemoryReservation memory, List<Expression> keys) {
    this.memory = memory;
    this.keys = keys;
  }

  void addRow(@Nullable Object[] keyValues, @Nullable Object[] row) {
    if (index == null && memory.getLimits().exceedsObjectLimit(bucketBytes)) {
      index = new RowIndex(memory);
      for (Bucket bucket : buckets.values()) {
        bucket.rows.forEach(earlierRow -> addRow(bucket.keyValues, earlierRow));
      }
      buckets = Map.of();
      memory.releaseBytes(bucketBytes);
    }
    if (index != null) {
      HashKeys.writeKey(index.startKey(), keys, keyValues);
      index.addRow(row);
      return;
    }
    Bucket bucket =
        buckets.computeIfAbsent(
            HashKeys.createKey(keys, keyValues), _ -> new Bucket(keyValues, new ArrayList<>(1)));
    long sizeBytes =
        MemoryPool.estimateSizeBytes(row)
            + (bucket.rows.isEmpty()
                ? 2 * MemoryReservation.HASH_ENTRY_BYTES + MemoryPool.estimateSizeBytes(keyValues)
                : Integer.BYTES);
    memory.reserveBytes(sizeBytes);
    bucketBytes += sizeBytes;
    bucket.rows.add(row);
  }

  /** Follows the last {@link #addRow}. */
  void finish() {
    if (index != null) {
      index.finish();
    }
  }

  /** Returns the rows whose keys equal {@code values}, which are the results of {@code probes}. */
  Iterator<@Nullable Object[]> findRows(List<Expression> probes, @Nullable Object[] values) {
    if (index != null) {
      HashKeys.writeKey(index.startKey(), probes, values);
      return index.findRows();
    }
    Bucket bucket = buckets.get(HashKeys.createKey(probes, values));
    return bucket == null ? Collections.emptyIterator() : bucket.rows.iterator();
  }

  Iterator<@Nullable Object[]> listAllRows() {
    return index != null
        ? index.listAllRows()
        : buckets.values().stream().flatMap(bucket -> bucket.rows.stream()).iterator();
  }
}
