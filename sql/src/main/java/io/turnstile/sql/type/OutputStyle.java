package io.turnstile.sql.type;

/** The settings that affect the text of the values in a session. */
public record OutputStyle(SqlTimeZone timeZone, boolean hasIsoIntervals) {
  /** For text that is stored or compared, and so must not depend on a session. */
  public static final OutputStyle CANONICAL = new OutputStyle(SqlTimeZone.UTC, false);
}
