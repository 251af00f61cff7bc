package io.turnstile.sql.executor;

import io.turnstile.log.Hashes;
import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.encoding.IndexCodec;
import io.turnstile.sql.executor.KeyConditions.ScanRange;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.PinnedView;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the end of a {@code SKIP LOCKED} result serializable: the transaction conflicts with one
 * that adds a matching row to the scanned ranges. It does not conflict with the writers of skipped
 * rows, or of rows that match neither before nor after their write.
 *
 * @param output that of the scans of the locked table
 * @param conditions those of the query's conditions that read nothing but a row of that table
 */
public record PhantomCheck(TableScan.Output output, List<Expression> conditions) {
  private record IndexRange(IndexCodec index, KeyRange range) {}

  /** The ranges of the last execution that has scanned any. A later one can reuse their rows. */
  private static final class ScannedRanges {
    private final List<IndexRange> ranges = new ArrayList<>();
    private final MemoryReservation memory;
    private boolean isFromEarlierExecution;

    ScannedRanges(Frame frame) {
      memory = new MemoryReservation(frame);
    }

    void clear() {
      ranges.clear();
      memory.close();
      isFromEarlierExecution = false;
    }
  }

  private static ScannedRanges getScannedRanges(Frame frame, int slot) {
    if (frame.getSlots()[slot] instanceof ScannedRanges scanned) {
      return scanned;
    }
    var scanned = new ScannedRanges(frame);
    frame.getSlots()[slot] = scanned;
    return scanned;
  }

  void startExecution(Frame frame) {
    getScannedRanges(frame, output.rangeSlot()).isFromEarlierExecution = true;
  }

  static void recordRanges(Frame frame, int slot, IndexCodec index, List<ScanRange> ranges) {
    ScannedRanges scanned = getScannedRanges(frame, slot);
    if (scanned.isFromEarlierExecution) {
      scanned.clear();
    }
    for (ScanRange range : ranges) {
      scanned.memory.add(range.range().start(), 2L * MemoryReservation.HASH_ENTRY_BYTES);
      scanned.ranges.add(new IndexRange(index, range.range()));
    }
  }

  /**
   * Adds the scanned ranges to the transaction's reads.
   *
   * @param changedKeys those of {@code skippedKeys} that had no lock, and so must no longer match
   */
  void validateInputEnd(Frame frame, List<byte[]> skippedKeys, List<byte[]> changedKeys) {
    var matcher = new RowMatcher(frame);
    requireNoMatch(frame, matcher, changedKeys);
    // The transaction retains the filters, so they hold only hashes.
    long[] skippedHashes = skippedKeys.stream().mapToLong(PhantomCheck::hashKey).sorted().toArray();
    Predicate<byte[]> isValidated = key -> Arrays.binarySearch(skippedHashes, hashKey(key)) < 0;
    BiPredicate<byte[], byte[]> rowFilter =
        (key, value) -> isValidated.test(key) && matcher.canMatch(key, value);
    PinnedView view = frame.getPinnedView();
    Runnable cancellationCheck = frame.getContext()::checkCancellation;
    ScannedRanges scanned = getScannedRanges(frame, output.rangeSlot());
    for (IndexRange scan : scanned.ranges) {
      frame.countRow();
      IndexCodec index = scan.index;
      if (index.getDefinition().isPrimary()) {
        view.trackEntries(scan.range, rowFilter, cancellationCheck);
        continue;
      }
      view.trackEntries(
          scan.range,
          (key, value) -> isValidated.test(index.getRowKey(key, value)),
          cancellationCheck);
      try (KeyValueIterator entries = view.scan(scan.range, false)) {
        while (entries.advance()) {
          frame.countRow();
          byte[] rowKey = index.getRowKey(entries.getKey(), entries.getValue());
          if (isValidated.test(rowKey)) {
            view.trackEntries(
                new KeyRange(rowKey, KeyLayout.getSuccessor(rowKey)), rowFilter, cancellationCheck);
          }
        }
      }
    }
    scanned.clear();
  }

  private static long hashKey(byte[] key) {
    return Hashes.hashBytes(key, 0);
  }

  private static void requireNoMatch(Frame frame, RowMatcher matcher, List<byte[]> changedKeys) {
    if (changedKeys.isEmpty()) {
      return;
    }
    Transaction transaction = frame.getTransaction();
    frame.getContext().await(transaction.moveToCurrentSnapshot());
    for (byte[] key : changedKeys) {
      frame.countRow();
      byte[] value = transaction.getUntracked(key);
      if (value != null && !frame.getView().hasLaterWrite(key) && matcher.canMatch(key, value)) {
        throw new TransactionException(
            TransactionException.Reason.CONFLICT,
            "SKIP LOCKED passed a free row, which changed after the statement's first fetch");
      }
    }
  }

  /** Evaluates {@code conditions} without the session, on whichever thread validates the reads. */
  private final class RowMatcher {
    private final Frame frame;
    private final int[] constantSlots;
    private final @Nullable Object[] constants;

    RowMatcher(Frame statementFrame) {
      frame = statementFrame.createBackgroundFrame();
      constantSlots = conditions.stream().flatMapToInt(PhantomCheck::listConstantSlots).toArray();
      constants = statementFrame.saveSlots(constantSlots);
    }

    boolean canMatch(byte[] key, byte[] value) {
      try (frame) {
        frame.restoreSlots(constantSlots, constants);
        output
            .codec()
            .decodeRow(key, value, output.isNeeded(), frame.getSlots(), output.firstSlot());
        return StreamingOperators.Filter.isMatch(conditions, frame);
      } catch (SqlException | IllegalStateException _) {
        // The row has invalid data, or a condition reads a setting.
        return true;
      }
    }
  }

  private static IntStream listConstantSlots(Expression expression) {
    return switch (expression) {
      case Leaves.Parameter parameter -> IntStream.of(parameter.slot());
      case Leaves.BoundLiteral literal -> IntStream.of(literal.slot());
      case Leaves.Temporary temporary -> IntStream.of(temporary.slot());
      default -> expression.operands().stream().flatMapToInt(PhantomCheck::listConstantSlots);
    };
  }
}
