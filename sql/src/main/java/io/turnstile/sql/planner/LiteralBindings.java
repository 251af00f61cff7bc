package io.turnstile.sql.planner;

import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.type.SqlTimeZone;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The literals of a statement, which a cached plan takes as parameters. Planning that reads a
 * literal's value pins it, and the plan then serves only statements with that value. Used by one
 * thread.
 */
final class LiteralBindings {
  private final List<Leaves.BoundLiteral> literals = new ArrayList<>();

  /** The literals whose value has decided anything in the plan. */
  private final BitSet pinnedLiteralIndexes = new BitSet();

  private SqlTimeZone literalZone = SqlTimeZone.UTC;

  /** Whether a pinned value depends on {@link #literalZone}. */
  private boolean isLiteralZonePinned;

  void addLiteral(Leaves.BoundLiteral literal) {
    literals.add(literal);
  }

  List<Leaves.BoundLiteral> listLiterals() {
    return literals;
  }

  /** Records that the plan is valid only for this value of the literal. */
  void pinLiteral(int literalIndex) {
    if (literalIndex >= 0) {
      pinnedLiteralIndexes.set(literalIndex);
    }
  }

  /** Sets the zone of the {@code timestamptz} literals without an offset. */
  void setLiteralZone(SqlTimeZone zone) {
    literalZone = zone;
  }

  /** Returns the value of {@code literal}, and records that the plan is valid only for it. */
  Object pinLiteralValue(Leaves.BoundLiteral literal) {
    pinLiteral(literal.literalIndex());
    isLiteralZonePinned |= Coercions.dependsOnTimeZone(literal.type());
    return literal.type().parseText(literal.text(), literalZone);
  }

  /** Returns null if the plan is valid in every time zone. */
  @Nullable SqlTimeZone findPinnedZone() {
    return isLiteralZonePinned ? literalZone : null;
  }

  /** Returns the literals that executions can vary. The parser or planner consumed the others. */
  BitSet getVariableLiteralIndexes() {
    var indexes = new BitSet();
    literals.forEach(literal -> indexes.set(literal.literalIndex()));
    indexes.andNot(pinnedLiteralIndexes);
    return indexes;
  }

  /** Returns the value of a constant or a literal, which it pins; otherwise null. */
  @Nullable Object findConstantValue(Expression expression) {
    if (expression instanceof Leaves.BoundLiteral literal
        && !Coercions.dependsOnTimeZone(literal.type())) {
      pinLiteral(literal.literalIndex());
      return literal.type().parseText(literal.text(), SqlTimeZone.UTC);
    }
    return expression instanceof Leaves.Constant constant ? constant.value() : null;
  }

  String getCanonicalText(Expression constant) {
    if (!(constant instanceof Leaves.BoundLiteral literal)) {
      return constant.getLabel();
    }
    pinLiteral(literal.literalIndex());
    return Coercions.dependsOnTimeZone(literal.type())
        ? "in the session's time zone: " + literal.text()
        : new Leaves.Constant(
                literal.type().parseText(literal.text(), SqlTimeZone.UTC), literal.type())
            .getLabel();
  }
}
