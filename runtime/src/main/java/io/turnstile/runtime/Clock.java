package io.turnstile.runtime;

/** Time source. No safety property depends on either reading. */
public interface Clock {
  long getMonotonicNanos();

  /**
   * Returns a time that advances only while the calling thread is blocked, as on a disk, and not
   * while it runs or waits for a processor. Without that distinction it is the monotonic time.
   */
  default long getThreadBlockedNanos() {
    return getMonotonicNanos();
  }

  /** Returns wall-clock time, which can step in either direction. */
  long getEpochMicros();
}
