package io.turnstile.cli;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.Appender;
import io.turnstile.runtime.SystemEnvironment;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Drops and counts events while its target is stalled, so that logging blocks no thread of a node.
 */
final class NonBlockingAppender extends AsyncAppender {
  private static final int MAX_QUEUED_EVENT_COUNT = 1024;

  private final LoggerContext loggerContext;
  private final AtomicLong droppedEventCount = new AtomicLong();

  NonBlockingAppender(LoggerContext loggerContext, Appender<ILoggingEvent> target) {
    this.loggerContext = loggerContext;
    setContext(loggerContext);
    setNeverBlock(true);
    setQueueSize(MAX_QUEUED_EVENT_COUNT);
    setDiscardingThreshold(0);
    addAppender(target);
    start();
  }

  @Override
  protected void append(ILoggingEvent event) {
    if (getRemainingCapacity() < 2) {
      droppedEventCount.incrementAndGet();
      return;
    }
    long droppedCount = droppedEventCount.getAndSet(0);
    if (droppedCount > 0) {
      String message = "Dropped lineCount=" + droppedCount + " because standard error was not read";
      super.append(
          new LoggingEvent(
              getClass().getName(),
              loggerContext.getLogger(getClass()),
              Level.WARN,
              message,
              null,
              null));
    }
    super.append(event);
    if (event.getMarkerList() != null
        && event.getMarkerList().contains(SystemEnvironment.LAST_EVENT_MARKER)) {
      // Waits for the queue for at most a second.
      stop();
    }
  }
}
