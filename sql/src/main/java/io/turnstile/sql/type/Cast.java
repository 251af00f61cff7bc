package io.turnstile.sql.type;

/** Converts a non-null value between two types. */
@FunctionalInterface
public interface Cast {
  /** A cast between types with the same Java representation and no range check. */
  Cast IDENTITY = (value, _) -> value;

  Object apply(Object value, OutputStyle style);
}
