package io.turnstile.sql.executor;

import io.turnstile.sql.executor.StreamingOperators.Filter;
import io.turnstile.sql.executor.StreamingOperators.Limit;
import io.turnstile.sql.executor.StreamingOperators.Projection;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.transaction.Transaction;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Records the stored rows behind each buffered row of a locking query, so that a fetch can detect
 * the transaction's later changes, and another run can continue after the last row.
 */
public final class LockedRowTracker {
  /** The key of one row in each locked table. */
  private static final class RowKeys {
    private final byte[][] keys;

    RowKeys(Frame frame, int[] keySlots) {
      keys = new byte[keySlots.length][];
      Arrays.setAll(keys, i -> (byte[]) Objects.requireNonNull(frame.getSlots()[keySlots[i]]));
    }

    /** Returns the digest of the transaction's write of each key, or no bytes if it has none. */
    byte[][] computeWriteDigests(Transaction transaction) {
      return Arrays.stream(keys)
          .map(
              key ->
                  transaction.hasWritten(key)
                      ? computeDigest(transaction.get(key), true)
                      : NO_WRITE)
          .toArray(byte[][]::new);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof RowKeys row && Arrays.deepEquals(keys, row.keys);
    }

    @Override
    public int hashCode() {
      return Arrays.deepHashCode(keys);
    }
  }

  private record RowVersion(RowKeys row, byte[][] writeDigests) {
    boolean hasChanged(Transaction transaction) {
      return !Arrays.deepEquals(writeDigests, row.computeWriteDigests(transaction));
    }
  }

  private static final byte[] NO_WRITE = {};

  private final int[] keySlots;

  /**
   * The {@code rowBoundSlot} of each {@link Limit} above the locks; empty if no row is replaced.
   */
  private final BitSet limitSlots;

  /** The {@code WITH} queries above the locks, which must not read ahead of the output row. */
  private final BitSet cacheSlots;

  private final Queue<RowVersion> outputRows = new ArrayDeque<>();
  private final Queue<RowVersion> offsetRows = new ArrayDeque<>();

  /** A join can produce several rows with the same keys. */
  private final Map<RowKeys, Integer> rowCountsByKeys = new HashMap<>();

  private @Nullable RowKeys lastRow;
  private long replacementCount;

  private LockedRowTracker(int[] keySlots, BitSet limitSlots, BitSet cacheSlots) {
    this.keySlots = keySlots;
    this.limitSlots = limitSlots;
    this.cacheSlots = cacheSlots;
  }

  private void attachToFrame(Frame frame) {
    cacheSlots.stream().forEach(frame::markIncremental);
    frame.setRowTracker(this);
  }

  /**
   * Gives {@code frame} a tracker if each row of {@code root} is a row of one locking operator.
   *
   * @param canRepeat whether row locks are the only effect of the query
   */
  public static void trackRows(Frame frame, PlanNode root, boolean canRepeat) {
    var limitSlots = new BitSet();
    var cacheSlots = new BitSet();
    boolean hasFilter = false;
    boolean canReplace = canRepeat;
    for (PlanNode node = root; ; node = node.getInputs().getFirst()) {
      switch (node) {
        case LockRows locks -> {
          new LockedRowTracker(locks.keySlots(), canReplace ? limitSlots : new BitSet(), cacheSlots)
              .attachToFrame(frame);
          return;
        }
        case ChangedRowFilter filter -> {
          new LockedRowTracker(
                  filter.keySlots(), canReplace ? limitSlots : new BitSet(), cacheSlots)
              .attachToFrame(frame);
          return;
        }
        case Limit limit -> {
          limitSlots.set(limit.rowBoundSlot());
          // The rows that a later condition excludes count for the limit, but are not recorded.
          canReplace &= !hasFilter;
        }
        case Filter _ -> hasFilter = true;
        case Projection _, CacheReset _, ConstantEvaluation _, LockBound _, OneTimeFilter _ -> {}
        case CommonTableScan scan
            when scan.isOnlyScan().getAsBoolean()
                && !scan.isStreamed().getAsBoolean()
                && scan.cache().dependencySlots().length == 0 ->
            cacheSlots.set(scan.cache().slot());
        default -> {
          return;
        }
      }
    }
  }

  /** Returns a SHA-256 of a stored {@code value}, which is null if the row does not exist. */
  public static byte[] computeDigest(byte @Nullable [] value, boolean isUncommitted) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update((byte) ((isUncommitted ? 1 : 0) + (value == null ? 2 : 0)));
      return value == null ? digest.digest() : digest.digest(value);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK provides SHA-256", e);
    }
  }

  public void recordOutputRow(Frame frame) {
    outputRows.add(recordRow(frame));
  }

  void recordOffsetRow(Frame frame) {
    offsetRows.add(recordRow(frame));
  }

  private RowVersion recordRow(Frame frame) {
    var row = new RowKeys(frame, keySlots);
    byte[][] digests = row.computeWriteDigests(frame.getTransaction());
    frame.reserveMemory(
        MemoryPool.estimateSizeBytes(row.keys)
            + MemoryPool.estimateSizeBytes(digests)
            + MemoryReservation.HASH_ENTRY_BYTES);
    if (canReplaceRows()) {
      rowCountsByKeys.merge(row, 1, Integer::sum);
      lastRow = row;
    }
    return new RowVersion(row, digests);
  }

  public boolean hasOutputRows() {
    return !outputRows.isEmpty();
  }

  /** Removes the oldest output row, and returns whether {@code transaction} has changed it. */
  public boolean removeOutputRow(Transaction transaction) {
    return outputRows.remove().hasChanged(transaction);
  }

  /**
   * Removes the rows of an {@code OFFSET}, and returns how many {@code transaction} has changed.
   */
  public long removeOffsetRows(Transaction transaction) {
    long changedCount = 0;
    while (!offsetRows.isEmpty()) {
      changedCount += offsetRows.remove().hasChanged(transaction) ? 1 : 0;
    }
    return changedCount;
  }

  /** Returns whether a {@code LIMIT} may have excluded rows that another run can return. */
  public boolean canReplaceRows() {
    return !limitSlots.isEmpty();
  }

  long getReplacementCount() {
    return replacementCount;
  }

  /**
   * Makes the run in {@code frame} yield {@code rowCount} unchanged rows after the recorded ones.
   */
  public void prepareContinuation(Frame frame, long rowCount) {
    var copy = new LockedRowTracker(keySlots, limitSlots, cacheSlots);
    copy.rowCountsByKeys.putAll(rowCountsByKeys);
    copy.lastRow = lastRow;
    copy.replacementCount = rowCount;
    copy.attachToFrame(frame);
  }

  boolean tracksLimit(Limit limit) {
    return limitSlots.get(limit.rowBoundSlot());
  }

  /**
   * Returns a test, to be called once for each input row, of whether that row follows the recorded
   * ones. Returns null in the first run, or if {@code operatorKeySlots} are another operator's.
   */
  @Nullable BooleanSupplier createReplacementFilter(Frame frame, int[] operatorKeySlots) {
    if (replacementCount == 0 || !Arrays.equals(keySlots, operatorKeySlots)) {
      return null;
    }
    Map<RowKeys, Integer> remainingCounts = new HashMap<>(rowCountsByKeys);
    RowKeys endRow = Objects.requireNonNull(lastRow);
    return () -> {
      var row = new RowKeys(frame, keySlots);
      Integer remainingCount = remainingCounts.remove(row);
      if (remainingCount != null && remainingCount > 1) {
        remainingCounts.put(row, remainingCount - 1);
      }
      return remainingCount == null && !remainingCounts.containsKey(endRow);
    };
  }
}
