package io.turnstile.sql.executor;

import static io.turnstile.log.KeyLayout.isBefore;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.sql.executor.KeyConditions.ScanRange;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.expression.Predicates;
import io.turnstile.sql.expression.Predicates.ComparisonOperator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets the executions that waited in a {@link SkipLockedQueue} continue one another's scan of a
 * primary key. {@code SKIP LOCKED} may pass a row that was locked or did not qualify at any time
 * during the statement, so an execution can rely on any scan whose snapshot was requested after its
 * own arrival. Thread-safe.
 */
public final class SharedScan {
  private static final int MAX_RANGE_COUNT = 16;
  private static final int MAX_KEY_BYTES = 1024;

  /** The end of the scanned range, and the values that the shared conditions use. */
  private record ScanKey(ByteBuffer endKey, List<@Nullable Object> values) {}

  /** Keys at which executions from {@code admissionNumber} on have left no row to lock. */
  private record PassedRange(KeyRange range, long admissionNumber) {
    PassedRange chooseBetter(PassedRange other) {
      return admissionNumber > other.admissionNumber
              || (admissionNumber == other.admissionNumber
                  && isBefore(other.range.end(), range.end()))
          ? this
          : other;
    }
  }

  private final TableScan scan;
  private final Guards guards;
  private final List<Expression> sharedConditions = new ArrayList<>();

  /**
   * Bounds, which differ between executions but reject no row of their range, and unstable
   * conditions.
   */
  private final List<Expression> privateConditions = new ArrayList<>();

  private final List<Expression> sharedValues = new ArrayList<>();
  private final Map<ScanKey, PassedRange> passedRanges = new ConcurrentHashMap<>();

  private SharedScan(
      TableScan scan,
      List<Expression> conditions,
      Guards guards,
      Predicate<Expression> isImmutable) {
    this.scan = scan;
    this.guards = guards;
    for (Expression condition : conditions) {
      boolean isBound =
          condition instanceof Predicates.Comparison comparison
              && comparison.operator() != ComparisonOperator.EQUAL
              && comparison.operator() != ComparisonOperator.NOT_EQUAL;
      (isBound || !isImmutable.test(condition) ? privateConditions : sharedConditions)
          .add(condition);
    }
    sharedConditions.forEach(this::addValues);
  }

  /** Returns empty unless {@code input} is a filtered forward scan of a primary key. */
  public static Optional<SharedScan> tryCreate(PlanNode input, Predicate<Expression> isImmutable) {
    return input instanceof GuardedScan guarded
        ? tryCreate(guarded.input(), guarded.guards(), isImmutable)
        : tryCreate(input, new Guards(List.of()), isImmutable);
  }

  private static Optional<SharedScan> tryCreate(
      PlanNode input, Guards guards, Predicate<Expression> isImmutable) {
    return input instanceof StreamingOperators.Filter(TableScan scan, List<Expression> conditions)
            && scan.index().getDefinition().isPrimary()
            && !scan.isReverse()
            && !scan.output().isTracked()
        ? Optional.of(new SharedScan(scan, conditions, guards, isImmutable))
        : Optional.empty();
  }

  Optional<Cursor> tryOpen(Frame frame, SkipLockedQueue.Ticket ticket) {
    if (guards.excludesAllRows(frame)) {
      return Optional.empty();
    }
    List<ScanRange> ranges = scan.conditions().computeRanges(frame, scan.index());
    if (ranges.size() != 1) {
      return Optional.empty();
    }
    KeyRange range = ranges.getFirst().range();
    @Nullable Object[] values = frame.evaluateAll(sharedValues);
    return MemoryPool.estimateSizeBytes(values) + range.start().length + range.end().length
            > MAX_KEY_BYTES
        ? Optional.empty()
        : Optional.of(
            new Cursor(
                frame,
                ticket,
                range,
                new ScanKey(ByteBuffer.wrap(range.end()), Arrays.asList(values))));
  }

  private void addValues(Expression expression) {
    int columnIndex =
        expression instanceof Leaves.Column column ? column.slot() - scan.output().firstSlot() : -1;
    if (expression.operands().isEmpty()
        && (columnIndex < 0 || columnIndex >= scan.output().isNeeded().length)) {
      sharedValues.add(expression);
    }
    expression.operands().forEach(this::addValues);
  }

  /** The qualifying rows of one execution. */
  final class Cursor implements RowCursor {
    private final Frame frame;
    private final ScanKey key;
    private final RowCursor rows;
    private final boolean hasOmittedRows;
    private final byte[] startKey;
    private final long admissionNumber;
    private boolean canPublish = true;

    private Cursor(Frame frame, SkipLockedQueue.Ticket ticket, KeyRange range, ScanKey key) {
      this.frame = frame;
      this.key = key;
      PassedRange passed = passedRanges.get(key);
      Stream<KeyRange> parts = Stream.of(range);
      if (passed != null
          && passed.admissionNumber > ticket.getArrivalNumber()
          && isBefore(range.start(), passed.range.end())) {
        parts =
            Stream.of(
                new KeyRange(range.start(), passed.range.start()),
                new KeyRange(passed.range.end(), range.end()));
        hasOmittedRows = true;
        startKey =
            isBefore(range.start(), passed.range.start()) ? range.start() : passed.range.start();
        admissionNumber = Math.min(passed.admissionNumber, ticket.getAdmissionNumber());
      } else {
        hasOmittedRows = false;
        startKey = range.start();
        admissionNumber = ticket.getAdmissionNumber();
      }
      rows =
          scan.openRanges(
              frame,
              parts
                  .filter(part -> isBefore(part.start(), part.end()))
                  .map(part -> new ScanRange(part, false))
                  .toList());
    }

    @Override
    public boolean advance(long demand) {
      while (rows.advance(demand)) {
        if (StreamingOperators.Filter.isMatch(sharedConditions, frame)) {
          if (StreamingOperators.Filter.isMatch(privateConditions, frame)) {
            return true;
          }
          canPublish = false;
        }
      }
      return false;
    }

    boolean hasOmittedRows() {
      return hasOmittedRows;
    }

    /** Declares that every row returned through {@code rowKey} is locked or has changed. */
    void publishProgress(byte[] rowKey) {
      if (canPublish) {
        if (passedRanges.size() > MAX_RANGE_COUNT) {
          passedRanges.clear();
        }
        passedRanges.merge(
            key,
            new PassedRange(
                new KeyRange(startKey, KeyLayout.getSuccessor(rowKey)), admissionNumber),
            PassedRange::chooseBetter);
      }
    }

    @Override
    public void close() {
      rows.close();
    }
  }
}
