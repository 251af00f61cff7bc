package io.turnstile.pgwire;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Stops a long statement whose client has left. The poller reports the end of the input like any
 * other input, so after an event during a message this reads ahead on the socket until the
 * connection is idle. Other connections cost nothing. Thread-safe.
 */
final class DisconnectDetector {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  /** After this many checks of one long statement, only each this many-th reads the socket. */
  private static final int CHECKS_PER_READ = 5;

  private final ClientSocket socket;
  private final SocketReadiness readiness;
  private final Runnable onReadAhead;
  private final Runnable onDisconnect;
  private final Alarm alarm;

  /** Odd while a message is being handled. */
  private final AtomicLong messagePhase = new AtomicLong();

  /** Confined to the timer's thread, like {@link #unchangedCheckCount}. */
  private long checkedMessagePhase;

  private int unchangedCheckCount;

  /** {@code onReadAhead} follows a read whose bytes the poller can no longer report. */
  DisconnectDetector(
      ScheduledExecutorService timer,
      ClientSocket socket,
      SocketReadiness readiness,
      Runnable onReadAhead,
      Runnable onDisconnect) {
    this.socket = socket;
    this.readiness = readiness;
    this.onReadAhead = onReadAhead;
    this.onDisconnect = onDisconnect;
    alarm = new Alarm(timer, this::checkSocket);
  }

  /** Marks the start or the end of a message. */
  void advancePhase() {
    messagePhase.incrementAndGet();
  }

  /** Thread-safe. */
  boolean isInsideMessage() {
    return messagePhase.get() % 2 == 1;
  }

  void startChecks() {
    // The checks of all connections share the timer's wake-ups.
    long intervalNanos = CHECK_INTERVAL.toNanos();
    alarm.setDeadline((Math.floorDiv(System.nanoTime(), intervalNanos) + 1) * intervalNanos);
  }

  void close() {
    alarm.close();
  }

  private void checkSocket() {
    if (readiness.isInputEventRequested()) {
      return;
    }
    long phase = messagePhase.get();
    boolean isSameMessage = phase % 2 == 1 && phase == checkedMessagePhase;
    checkedMessagePhase = phase;
    unchangedCheckCount = isSameMessage ? unchangedCheckCount + 1 : 0;
    if (isSameMessage
        && (unchangedCheckCount < CHECKS_PER_READ || unchangedCheckCount % CHECKS_PER_READ == 0)) {
      if (socket.isClosedByClient()) {
        onDisconnect.run();
        return;
      }
      if (messagePhase.get() != phase) {
        onReadAhead.run();
      }
    }
    startChecks();
  }
}
