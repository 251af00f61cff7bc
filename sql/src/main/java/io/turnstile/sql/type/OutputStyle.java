package io.turnstile.sql.type;

import java.time.ZoneId;
import java.time.ZoneOffset;

/** The settings that affect the text of the values in a session. */
public record OutputStyle(ZoneId timeZone, boolean hasIsoIntervals) {
  /** For text that is stored or compared, and so must not depend on a session. */
  public static final OutputStyle CANONICAL = new OutputStyle(ZoneOffset.UTC, false);
}
