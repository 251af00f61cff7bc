package io.turnstile.sql.parser;

import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares syntax trees, whose {@code equals} distinguishes each literal from its repetition. */
public final class SyntaxComparison {
  private SyntaxComparison() {}

  /**
   * {@code literalListener} receives the indexes of the literals on which the result depends.
   * {@code isSameColumn} compares two references that differ only in their qualifiers.
   */
  public static boolean isEqual(
      @Nullable Object left,
      @Nullable Object right,
      IntConsumer literalListener,
      BiPredicate<ExpressionSyntax, ExpressionSyntax> isSameColumn) {
    if (left instanceof ExpressionSyntax.Literal first
        && right instanceof ExpressionSyntax.Literal second) {
      literalListener.accept(first.literalIndex());
      literalListener.accept(second.literalIndex());
      return first.kind() == second.kind() && first.text().equals(second.text());
    }
    if (left instanceof ExpressionSyntax.ColumnReference first
        && right instanceof ExpressionSyntax.ColumnReference second) {
      return first.equals(second)
          || (first.columnName().equals(second.columnName()) && isSameColumn.test(first, second));
    }
    if (left instanceof List<?> first && right instanceof List<?> second) {
      return first.size() == second.size()
          && IntStream.range(0, first.size())
              .allMatch(i -> isEqual(first.get(i), second.get(i), literalListener, isSameColumn));
    }
    if (left instanceof Map<?, ?> first && right instanceof Map<?, ?> second) {
      return first.keySet().equals(second.keySet())
          && first.entrySet().stream()
              .allMatch(
                  entry ->
                      isEqual(
                          entry.getValue(),
                          second.get(entry.getKey()),
                          literalListener,
                          isSameColumn));
    }
    if (!(left instanceof Record) || right == null || left.getClass() != right.getClass()) {
      return Objects.equals(left, right);
    }
    for (RecordComponent component : left.getClass().getRecordComponents()) {
      if (!isEqual(
          readComponent(component, left),
          readComponent(component, right),
          literalListener,
          isSameColumn)) {
        return false;
      }
    }
    return true;
  }

  private static @Nullable Object readComponent(RecordComponent component, Object node) {
    try {
      return component.getAccessor().invoke(node);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(
          "cannot read component=" + component + " of a syntax node", e);
    }
  }
}
