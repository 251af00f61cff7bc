package io.turnstile.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import io.turnstile.server.warmup.CodeWarmer;
import org.slf4j.LoggerFactory;

/** Logs to standard error. It is code because parsing an XML file would delay every start. */
public final class LoggingConfigurator extends ContextAwareBase implements Configurator {
  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    if (System.getProperty("logback.configurationFile") != null) {
      return ExecutionStatus.INVOKE_NEXT_IF_ANY;
    }
    var encoder = new PatternLayoutEncoder();
    encoder.setContext(loggerContext);
    encoder.setPattern("%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level [%thread] %logger{0}: %msg%n");
    encoder.start();
    var appender = new ConsoleAppender<ILoggingEvent>();
    appender.setContext(loggerContext);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.addFilter(
        new Filter<>() {
          @Override
          public FilterReply decide(ILoggingEvent event) {
            return event.getThreadName().equals(CodeWarmer.SCRATCH_THREAD_NAME)
                ? FilterReply.DENY
                : FilterReply.NEUTRAL;
          }
        });
    appender.start();
    boolean isNode = System.getProperty(JvmOptions.MEMORY_PROPERTY) != null;
    Logger root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
    root.addAppender(isNode ? new NonBlockingAppender(loggerContext, appender) : appender);
    root.setLevel(Level.toLevel(System.getProperty("turnstile.log.level"), Level.INFO));
    // The S3 client's other messages can quote credentials.
    loggerContext.getLogger("software.amazon").setLevel(Level.ERROR);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** Writes the queued events, for at most a second. The process ends next. */
  static void flushAndStop() {
    ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
  }
}
