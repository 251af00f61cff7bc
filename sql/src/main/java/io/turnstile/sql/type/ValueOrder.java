package io.turnstile.sql.type;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** Ordering and equality of SQL values. */
final class ValueOrder {
  private ValueOrder() {}

  static int compare(SqlType type, Object left, Object right) {
    CancellationChecks.checkIfLarge(left);
    CancellationChecks.checkIfLarge(right);
    return switch (type.getKind()) {
      case INT2, INT4, INT8, OID, ENUM, PG_LSN, XID8, DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          Long.compare((Long) left, (Long) right);
      case BOOL -> Boolean.compare((Boolean) left, (Boolean) right);
      // Adding 0.0 turns -0.0 into 0.0.
      case FLOAT4, FLOAT8 -> Double.compare((Double) left + 0.0, (Double) right + 0.0);
      case NUMERIC -> ((BigDecimal) left).compareTo((BigDecimal) right);
      case TEXT, VARCHAR, NAME, CHAR_CODE, UNKNOWN ->
          Strings.compare((String) left, (String) right);
      case CHAR ->
          Strings.compare(
              Strings.stripPadding((String) left), Strings.stripPadding((String) right));
      case BYTEA, INET, CIDR -> Arrays.compareUnsigned((byte[]) left, (byte[]) right);
      case UUID -> compareUuids((UUID) left, (UUID) right);
      case INTERVAL ->
          ((Interval) left).getSpanMicros().compareTo(((Interval) right).getSpanMicros());
      case JSONB -> Json.compareDocuments(Json.parse((String) left), Json.parse((String) right));
      case OBJECT_REFERENCE ->
          Long.compare(((ObjectReference) left).oid(), ((ObjectReference) right).oid());
      case ARRAY -> compareArrays(type.getElementType(), (List<?>) left, (List<?>) right);
      case JSON, VOID, RECORD, ENUM_LABEL ->
          throw new IllegalArgumentException("type=" + type + " has no order");
    };
  }

  static Object normalize(SqlType type, Object value) {
    CancellationChecks.checkIfLarge(value);
    return switch (type.getKind()) {
      case FLOAT4, FLOAT8 -> (Double) value + 0.0;
      case OBJECT_REFERENCE -> ((ObjectReference) value).oid();
      case NUMERIC -> ((BigDecimal) value).stripTrailingZeros();
      case CHAR -> Strings.stripPadding((String) value);
      case BYTEA, INET, CIDR -> ByteBuffer.wrap((byte[]) value);
      case INTERVAL -> ((Interval) value).getSpanMicros();
      case JSONB -> Json.formatWithoutTrailingZeros(Json.parse((String) value));
      default ->
          type.isArray()
              ? ArrayValues.mapElements(value, element -> normalize(type.getElementType(), element))
              : value;
    };
  }

  private static int compareUuids(UUID left, UUID right) {
    int order = Long.compareUnsigned(left.getMostSignificantBits(), right.getMostSignificantBits());
    return order != 0
        ? order
        : Long.compareUnsigned(left.getLeastSignificantBits(), right.getLeastSignificantBits());
  }

  private static int compareArrays(SqlType elementType, List<?> left, List<?> right) {
    for (int index = 0; index < Math.min(left.size(), right.size()); index++) {
      Object leftElement = left.get(index);
      Object rightElement = right.get(index);
      int order =
          leftElement == null || rightElement == null
              ? Boolean.compare(leftElement == null, rightElement == null)
              : compare(elementType, leftElement, rightElement);
      if (order != 0) {
        return order;
      }
    }
    return left.size() != right.size() || left.isEmpty()
        ? Integer.compare(left.size(), right.size())
        : Long.compare(ZeroBasedList.getLowerBound(left), ZeroBasedList.getLowerBound(right));
  }
}
