package io.turnstile.sql.function;

import io.turnstile.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One overload of an operator or function. The caller casts the arguments to {@code
 * parameterTypes}.
 *
 * @param isStrict whether a null argument gives a null result without calling {@code body}
 */
public record ScalarFunction(
    String name,
    List<SqlType> parameterTypes,
    SqlType resultType,
    Volatility volatility,
    boolean isStrict,
    Body body) {
  /** The implementation. It does not retain the array. */
  @FunctionalInterface
  public interface Body {
    @Nullable Object apply(FunctionContext context, @Nullable Object[] arguments);
  }

  /** Its result can be a stored key, so its context has the transaction's time zone rules. */
  @FunctionalInterface
  public interface ZoneRulesBody extends Body {}

  public @Nullable Object invoke(FunctionContext context, @Nullable Object[] arguments) {
    if (isStrict) {
      for (Object argument : arguments) {
        if (argument == null) {
          return null;
        }
      }
    }
    return body.apply(context, arguments);
  }
}
