package io.turnstile.sql.planner;

import io.turnstile.sql.catalog.ColumnType;
import io.turnstile.sql.type.EnumType;
import io.turnstile.sql.type.OutputStyle;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.util.Optional;

/**
 * How the string literals of a text are read before it is stored.
 *
 * @param timeZone the zone of a {@code timestamptz} without an offset
 * @param relabeledEnum an enum whose labels replace those of the same rank in the catalog's version
 */
public record LiteralContext(SqlTimeZone timeZone, Optional<EnumType> relabeledEnum) {
  /** For text that the catalog already holds. */
  public static final LiteralContext STORED = ofTimeZone(SqlTimeZone.UTC);

  public static LiteralContext ofTimeZone(SqlTimeZone timeZone) {
    return new LiteralContext(timeZone, Optional.empty());
  }

  public static LiteralContext ofRelabeledEnum(EnumType type) {
    return new LiteralContext(SqlTimeZone.UTC, Optional.of(type));
  }

  /** Returns the spelling of {@code text} that has the same value in every session. */
  String canonicalizeText(String text, SqlType type) {
    SqlType outputType =
        relabeledEnum
            .map(changed -> ColumnType.of(type, TypeModifiers.NONE).updateEnum(changed).toSqlType())
            .orElse(type);
    return outputType.formatText(type.parseText(text, timeZone), OutputStyle.CANONICAL);
  }
}
