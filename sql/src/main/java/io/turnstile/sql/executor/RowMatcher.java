package io.turnstile.sql.executor;

import io.turnstile.log.Hashes;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.encoding.IndexCodec;
import io.turnstile.sql.executor.SubqueryExpressions.Subplan;
import io.turnstile.sql.executor.SubqueryExpressions.SubplanKind;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.transaction.RowFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a row belongs into the result of one {@code SKIP LOCKED} execution so far. It
 * evaluates expressions without the session, on whichever thread validates the reads. Thread-safe.
 */
final class RowMatcher {
  private final PhantomCheck check;
  private final Frame frame;
  private final List<Expression> conditions;

  /**
   * The results of the subqueries in {@link #conditions}, whose reads the transaction validates.
   */
  private final Map<ResultCache, Optional<?>> subqueryResults = new HashMap<>(2);

  private final List<Expression> keyExpressions;
  private final Comparator<@Nullable Object[]> comparator;
  private final int[] constantSlots;
  private final @Nullable Object[] constants;

  /** The sort keys of the last returned row, or null if all rows precede the result's end. */
  private @Nullable Object @Nullable [] lastSortKeys;

  /** Ascending. The transaction retains its filters, so they hold only hashes. */
  private volatile long[] exemptHashes = {};

  RowMatcher(PhantomCheck check, Frame statementFrame) {
    this.check = check;
    frame = statementFrame.createBackgroundFrame();
    conditions = new ArrayList<>();
    for (Expression condition : check.conditions()) {
      if (tryCopySubqueryResults(condition, statementFrame, subqueryResults)) {
        conditions.add(condition);
      }
    }
    keyExpressions = check.rowSortKeys().stream().map(Sort.Key::expression).toList();
    comparator = Sort.createComparator(frame, check.rowSortKeys(), 0);
    constantSlots =
        Stream.concat(conditions.stream(), keyExpressions.stream())
            .flatMapToInt(RowMatcher::listConstantSlots)
            .toArray();
    constants = statementFrame.saveSlots(constantSlots);
  }

  void exemptRows(Collection<byte[]> rowKeys) {
    if (!rowKeys.isEmpty()) {
      exemptHashes =
          LongStream.concat(
                  LongStream.of(exemptHashes), rowKeys.stream().mapToLong(RowMatcher::hashKey))
              .sorted()
              .toArray();
    }
  }

  /** Excludes the rows that need not precede this one. A null {@code value} excludes none. */
  synchronized void setLastRow(byte[] key, byte @Nullable [] value) {
    lastSortKeys = null;
    if (value != null && !keyExpressions.isEmpty()) {
      try (frame) {
        loadRow(key, value);
        lastSortKeys = frame.evaluateAll(keyExpressions);
      } catch (SqlException | IllegalStateException _) {
        // A key reads a setting.
        lastSortKeys = null;
      }
    }
  }

  synchronized void clearLastRow() {
    lastSortKeys = null;
  }

  /** Returns true if in doubt. */
  synchronized boolean canMatch(byte[] key, byte[] value) {
    try (frame) {
      loadRow(key, value);
      return StreamingOperators.Filter.isMatch(conditions, frame) && canPrecedeLastRow();
    } catch (SqlException | IllegalStateException _) {
      // The row has invalid data, or a condition reads a setting.
      return true;
    }
  }

  RowFilter createFilter(IndexCodec index) {
    return new RowFilter() {
      @Override
      public boolean isPrimary() {
        return index.getDefinition().isPrimary();
      }

      @Override
      public boolean canReuseEntries() {
        return index.hasUniqueKeys();
      }

      @Override
      public byte[] getRowKey(byte[] entryKey, byte[] entryValue) {
        return index.getRowKey(entryKey, entryValue);
      }

      @Override
      public boolean isExempt(byte[] rowKey) {
        return Arrays.binarySearch(exemptHashes, hashKey(rowKey)) >= 0;
      }

      @Override
      public boolean canMatch(byte[] rowKey, byte[] rowValue) {
        return RowMatcher.this.canMatch(rowKey, rowValue);
      }
    };
  }

  private boolean canPrecedeLastRow() {
    if (lastSortKeys == null) {
      return true;
    }
    int order = comparator.compare(frame.evaluateAll(keyExpressions), lastSortKeys);
    return order < 0 || (order == 0 && keyExpressions.size() < check.sortKeyCount());
  }

  private void loadRow(byte[] key, byte[] value) {
    TableScan.Output output = check.output();
    frame.restoreSlots(constantSlots, constants);
    subqueryResults.forEach(
        (cache, result) -> {
          var _ = cache.getResult(frame, _ -> result);
        });
    output.codec().decodeRow(key, value, output.isNeeded(), frame.getSlots(), output.firstSlot());
  }

  /** Returns false if {@code expression} has a subquery whose result is not one known value. */
  private static boolean tryCopySubqueryResults(
      Expression expression, Frame statementFrame, Map<ResultCache, Optional<?>> results) {
    if (!(expression instanceof Subplan subplan)) {
      return expression.operands().stream()
          .allMatch(operand -> tryCopySubqueryResults(operand, statementFrame, results));
    }
    if (subplan.kind() != SubplanKind.ARRAY
        && subplan.query().outerSlots().isEmpty()
        && subplan.cache().findConstantResult(statementFrame) instanceof Optional<?> result) {
      results.put(subplan.cache(), result);
      return true;
    }
    return false;
  }

  private static long hashKey(byte[] key) {
    return Hashes.hashBytes(key, 0);
  }

  private static IntStream listConstantSlots(Expression expression) {
    return switch (expression) {
      case Leaves.Parameter parameter -> IntStream.of(parameter.slot());
      case Leaves.BoundLiteral literal -> IntStream.of(literal.slot());
      case Leaves.Temporary temporary -> IntStream.of(temporary.slot());
      default -> expression.operands().stream().flatMapToInt(RowMatcher::listConstantSlots);
    };
  }
}
