package io.turnstile.sql.expression;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.type.OutputStyle;
import io.turnstile.sql.type.SqlType;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The expressions without operands. */
public final class Leaves {
  private Leaves() {}

  /**
   * Takes the place of a column's value whose computation failed. Reading it throws {@code error}.
   */
  public record DeferredError(SqlException error) {
    /**
     * Returns whether {@code error} comes from too many rows, or an invalid or unsupported value.
     */
    public static boolean isDeferrable(SqlException error) {
      String code = error.getState().getCode();
      return code.startsWith("21") || code.startsWith("22") || code.startsWith("0A");
    }
  }

  /** A column of the current row, or a value that an operator computes for it. */
  public record Column(int slot, SqlType type, int typeModifier, String name)
      implements Expression {
    @Override
    public @Nullable Object evaluate(Frame frame) {
      Object value = frame.getSlots()[slot];
      if (value instanceof DeferredError(SqlException error)) {
        throw error;
      }
      return value;
    }

    @Override
    public String getLabel() {
      return name;
    }

    @Override
    public void collectSlots(BitSet slots) {
      slots.set(slot);
    }
  }

  /** A parameter; {@code $1} is in slot 0. */
  public record Parameter(int slot, SqlType type) implements Expression {
    @Override
    public @Nullable Object evaluate(Frame frame) {
      return frame.getSlots()[slot];
    }

    @Override
    public String getLabel() {
      return "$" + (slot + 1);
    }
  }

  /**
   * A literal, which each execution of a cached plan supplies anew.
   *
   * @param text its value in the statement that was planned
   */
  public record BoundLiteral(int slot, SqlType type, int literalIndex, String text)
      implements Expression {
    @Override
    public @Nullable Object evaluate(Frame frame) {
      return frame.getSlots()[slot];
    }

    @Override
    public String getLabel() {
      return type == SqlType.INT4 || type == SqlType.INT8
          ? text
          : "'" + text.replace("'", "''") + "'";
    }
  }

  /** A value that is the same in every execution. */
  public record Constant(@Nullable Object value, SqlType type) implements Expression {
    public static final Constant TRUE = new Constant(true, SqlType.BOOL);

    @Override
    public @Nullable Object evaluate(Frame frame) {
      return value;
    }

    @Override
    public String getLabel() {
      return value == null ? "NULL" : "'" + type.formatText(value, OutputStyle.CANONICAL) + "'";
    }
  }

  /** A value that an enclosing expression has stored. */
  public record Temporary(int slot, SqlType type) implements Expression {
    @Override
    public @Nullable Object evaluate(Frame frame) {
      return frame.getSlots()[slot];
    }

    @Override
    public String getLabel() {
      return "value";
    }
  }
}
