package io.turnstile.log;

/** The dense index of a record in commit order, assigned at append. The first record is 1. */
public record LogPosition(long value) implements Comparable<LogPosition> {
  /** The position before the first record. */
  public static final LogPosition ZERO = new LogPosition(0);

  public static final LogPosition MAX = new LogPosition(Long.MAX_VALUE);

  public static LogPosition max(LogPosition first, LogPosition second) {
    return first.isAfter(second) ? first : second;
  }

  public static LogPosition min(LogPosition first, LogPosition second) {
    return first.isBefore(second) ? first : second;
  }

  public LogPosition plus(long recordCount) {
    return new LogPosition(value + recordCount);
  }

  public boolean isBefore(LogPosition other) {
    return value < other.value;
  }

  public boolean isAfter(LogPosition other) {
    return value > other.value;
  }

  @Override
  public int compareTo(LogPosition other) {
    return Long.compare(value, other.value);
  }

  @Override
  public String toString() {
    return Long.toString(value);
  }
}
