package io.turnstile.sql.function;

import static io.turnstile.sql.type.SqlType.BOOL;
import static io.turnstile.sql.type.SqlType.FLOAT4;
import static io.turnstile.sql.type.SqlType.FLOAT8;
import static io.turnstile.sql.type.SqlType.UNKNOWN;
import static io.turnstile.sql.type.SqlType.VARCHAR;

import io.turnstile.sql.type.SqlType;

/** The six comparison operators, for each type and each pair of integer or floating-point types. */
final class ComparisonOperators {
  private ComparisonOperators() {}

  static void register(FunctionRegistry registry) {
    for (SqlType left : SqlType.getBuiltInTypes()) {
      for (SqlType right : SqlType.getBuiltInTypes()) {
        if ((left == right && hasOwnOperators(left))
            || (left.isInteger() && right.isInteger())
            || (isFloat(left) && isFloat(right))) {
          register(registry, left, right);
        }
      }
    }
  }

  /** The other comparable types use the operators of {@code text}, {@code inet} or {@code oid}. */
  private static boolean hasOwnOperators(SqlType type) {
    return type.isComparable()
        && type != VARCHAR
        && type != SqlType.CIDR
        && type != UNKNOWN
        && type.getKind() != SqlType.Kind.OBJECT_REFERENCE;
  }

  private static boolean isFloat(SqlType type) {
    return type == FLOAT4 || type == FLOAT8;
  }

  static void register(FunctionRegistry registry, SqlType left, SqlType right) {
    registry.add("=", left, right, BOOL, (Object a, Object b) -> left.compare(a, b) == 0);
    registry.add("<>", left, right, BOOL, (Object a, Object b) -> left.compare(a, b) != 0);
    registry.add("<", left, right, BOOL, (Object a, Object b) -> left.compare(a, b) < 0);
    registry.add("<=", left, right, BOOL, (Object a, Object b) -> left.compare(a, b) <= 0);
    registry.add(">", left, right, BOOL, (Object a, Object b) -> left.compare(a, b) > 0);
    registry.add(">=", left, right, BOOL, (Object a, Object b) -> left.compare(a, b) >= 0);
  }
}
