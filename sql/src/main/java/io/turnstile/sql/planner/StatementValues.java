package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.parser.Token;
import io.turnstile.sql.type.SqlTimeZone;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The literals and parameters of one execution, for estimates.
 *
 * @param parameters null if the statement is only described
 */
@SuppressWarnings("ArrayRecordComponent")
public record StatementValues(
    List<Token> literals, SqlTimeZone literalZone, @Nullable Object @Nullable [] parameters) {
  /** Returns a list of the value of {@code expression}, which is empty if that is not yet known. */
  List<@Nullable Object> findValue(Expression expression) {
    try {
      return switch (expression.stripRelabeling()) {
        case Leaves.Constant constant -> Collections.singletonList(constant.value());
        case Leaves.BoundLiteral literal ->
            Collections.singletonList(
                literal.type().parseText(literals.get(literal.literalIndex()).text(), literalZone));
        case Leaves.Parameter parameter
            when parameters != null && parameter.slot() < parameters.length ->
            Collections.singletonList(parameters[parameter.slot()]);
        default -> List.of();
      };
    } catch (SqlException _) {
      // The execution reports an invalid literal.
      return List.of();
    }
  }
}
