package io.turnstile.workload.sale;

import io.turnstile.workload.load.Outcome;
import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The attempts of one writer, numbered from 1, in 16 bytes each. A writer has one attempt in flight
 * at a time, which is recorded as unknown before it is sent. The object's lock guards all state.
 */
public final class WriterHistory {
  private static final Outcome[] OUTCOMES = Outcome.values();

  private final int writerId;

  /** For each attempt: the start time, then {@code end time << 8 | seat count << 4 | outcome}. */
  private long[] words = new long[64];

  private int attemptCount;
  private int seatMismatchCount;

  /** One attempt. {@code seatCount} is the server's reply, if it acknowledged the attempt. */
  public record Attempt(long startMicros, long endMicros, Outcome outcome, int seatCount) {}

  public WriterHistory(int writerId) {
    this.writerId = writerId;
  }

  public int getWriterId() {
    return writerId;
  }

  /**
   * Returns the value of {@code audit.token}. The sum of the tokens identifies a set of attempts.
   */
  public int getToken(int attemptNumber) {
    return new SplittableRandom((long) writerId << 32 | attemptNumber).nextInt() >>> 1;
  }

  /** Returns the new attempt's number. */
  public synchronized int startAttempt(long startMicros) {
    if (2 * attemptCount == words.length) {
      words = Arrays.copyOf(words, 2 * (attemptCount + attemptCount / 2));
    }
    words[2 * attemptCount] = startMicros;
    return ++attemptCount;
  }

  public synchronized void finishAttempt(long endMicros, Outcome outcome, int seatCount) {
    words[2 * attemptCount - 1] = endMicros << 8 | (seatCount & 15L) << 4 | outcome.ordinal();
  }

  /**
   * Makes each attempt start earlier and end later, for comparison with another machine's clock.
   */
  public synchronized void widenAttempts(long clockSkewMicros) {
    for (int index = 0; index < attemptCount; index++) {
      words[2 * index] -= clockSkewMicros;
      words[2 * index + 1] += clockSkewMicros << 8;
    }
  }

  /** Records that an order no longer owned exactly the seats that the server had assigned to it. */
  public synchronized void recordSeatMismatch() {
    seatMismatchCount++;
  }

  public synchronized int getSeatMismatchCount() {
    return seatMismatchCount;
  }

  public synchronized int getAttemptCount() {
    return attemptCount;
  }

  public synchronized boolean hasAcknowledgedAttempt() {
    return IntStream.rangeClosed(1, attemptCount)
        .anyMatch(number -> getAttempt(number).outcome() == Outcome.ACKNOWLEDGED);
  }

  public synchronized Attempt getAttempt(int attemptNumber) {
    Objects.checkIndex(attemptNumber - 1, attemptCount);
    long result = words[2 * attemptNumber - 1];
    return new Attempt(
        words[2 * attemptNumber - 2],
        result >>> 8,
        OUTCOMES[(int) (result & 15)],
        (int) (result >>> 4 & 15));
  }

  /** Returns a copy that a checker can read without contending for the writer's lock. */
  public synchronized WriterHistory copy() {
    var copy = new WriterHistory(writerId);
    copy.words = words.clone();
    copy.attemptCount = attemptCount;
    copy.seatMismatchCount = seatMismatchCount;
    return copy;
  }
}
