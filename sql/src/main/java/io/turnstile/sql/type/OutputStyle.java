package io.turnstile.sql.type;

import java.time.ZoneId;

/** The settings that affect the text of the values that a session returns. */
public record OutputStyle(ZoneId timeZone, boolean hasIsoIntervals) {
  public String formatText(SqlType type, Object value) {
    if (!hasIsoIntervals || type.getScalarType() != SqlType.INTERVAL) {
      return type.formatText(value, timeZone);
    }
    return type.isArray()
        ? SqlType.TEXT_ARRAY.formatText(
            ArrayValues.mapElements(value, element -> formatText(SqlType.INTERVAL, element)),
            timeZone)
        : IntervalFormat.formatIso((Interval) value);
  }
}
