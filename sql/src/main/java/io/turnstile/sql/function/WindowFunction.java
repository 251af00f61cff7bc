package io.turnstile.sql.function;

import io.turnstile.sql.type.SqlType;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One overload of a window function. The caller casts the arguments to {@code parameterTypes}. */
public record WindowFunction(List<SqlType> parameterTypes, SqlType resultType, Body body) {
  /** The sorted rows of one partition. All ranges exclude their ends. */
  public interface Partition {
    int getRowCount();

    /** Returns the call's arguments in a row, or null if its {@code FILTER} rejects the row. */
    @Nullable Object @Nullable [] findArguments(int rowIndex);

    int getArgumentCount();

    /** Returns one argument in a row. A volatile one is evaluated by each call of this method. */
    @Nullable Object getArgument(int rowIndex, int argumentIndex);

    int getPeerStart(int rowIndex);

    int getPeerEnd(int rowIndex);

    int getFrameStart(int rowIndex);

    /** Returns an index that never decreases with {@code rowIndex}, and can precede the start. */
    int getFrameEnd(int rowIndex);
  }

  /** What the body of an aggregate returns. Its {@code apply} reads the remaining input rows. */
  public interface Aggregator extends IntFunction<@Nullable Object> {
    /** Reads one more row of the frame of {@code rowIndex}; returns false if none remained. */
    boolean readNextRow(int rowIndex);
  }

  /** The implementation. */
  public interface Body {
    /** Returns a function that is called once for each row index, in ascending order. */
    IntFunction<@Nullable Object> start(FunctionContext context, Partition partition);
  }
}
