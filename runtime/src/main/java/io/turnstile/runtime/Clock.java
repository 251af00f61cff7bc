package io.turnstile.runtime;

/** Time source. No safety property depends on either reading. */
public interface Clock {
  long getMonotonicNanos();

  /** Returns wall-clock time, which can step in either direction. */
  long getEpochMicros();
}
