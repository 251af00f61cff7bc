package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.type.SqlType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A call of a function that reads the schema.
 *
 * @param catalogSlot where the statement keeps its {@link SystemCatalog}
 */
public record CatalogCall(CatalogFunction function, List<Expression> operands, int catalogSlot)
    implements Expression {
  @Override
  public SqlType type() {
    return function.resultType();
  }

  @Override
  public @Nullable Object evaluate(Frame frame) {
    @Nullable Object[] values = frame.evaluateAll(operands);
    if ((values.length > 0 && values[0] == null)
        || (function.isStrict() && Arrays.asList(values).contains(null))) {
      return null;
    }
    return function
        .body()
        .apply(SystemCatalog.getInstance(frame, catalogSlot), new CatalogFunction.Arguments(values))
        .orElse(null);
  }

  @Override
  public boolean isVolatile() {
    return ReplicationFunctions.hasEffect(function.name()) || Expression.super.isVolatile();
  }

  @Override
  public String getLabel() {
    return function.name();
  }
}
