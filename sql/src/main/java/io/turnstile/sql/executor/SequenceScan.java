package io.turnstile.sql.executor;

import io.turnstile.sql.catalog.SequenceDefinition;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.type.SqlType;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a sequence as a table of one row. Its last value is the last that any node has reserved.
 */
public record SequenceScan(SequenceDefinition sequence, int[] slots) implements PlanNode {
  public static final List<SqlType.Field> COLUMNS =
      List.of(
          new SqlType.Field("last_value", SqlType.INT8),
          new SqlType.Field("log_cnt", SqlType.INT8),
          new SqlType.Field("is_called", SqlType.BOOL));

  /** Returns the values of {@link #COLUMNS}. Like {@code nextval}, the read is not validated. */
  public static @Nullable Object[] readRow(Frame frame, SequenceDefinition planned) {
    SequenceDefinition sequence =
        frame.getView().hasLaterWrites()
            ? frame.getSequences().findCurrentDefinition(planned).orElse(planned)
            : planned;
    long reservedCount =
        frame
            .getServices()
            .counters()
            .fetchReservedCount(sequence.origin().counterId(), frame.getContext());
    return new Object[] {
      sequence.getLastValue(reservedCount), 0L, sequence.origin().isUsed() || reservedCount > 0
    };
  }

  @Override
  public RowCursor open(Frame frame) {
    return RowCursor.ofRows(frame, slots, Collections.singletonList(readRow(frame, sequence)));
  }

  @Override
  public String describe() {
    return "Sequence Scan on " + sequence.name();
  }
}
