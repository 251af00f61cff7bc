package io.turnstile.sql.session;

import io.turnstile.sql.activity.SessionActivity;
import io.turnstile.sql.parser.StatementShape;
import io.turnstile.sql.type.Json;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs logins and schema changes. As JSON strings, a client's texts cannot end a field or a line.
 */
public final class AuditLog {
  /** For an engine without clients, such as that of the warm-up. */
  public static final AuditLog DISABLED = new AuditLog(org.slf4j.helpers.NOPLogger.NOP_LOGGER);

  public static final AuditLog ENABLED =
      new AuditLog(LoggerFactory.getLogger("io.turnstile.sql.Audit"));

  private final Logger logger;

  private AuditLog(Logger logger) {
    this.logger = logger;
  }

  void logLogin(SessionActivity session) {
    SessionActivity.Client client = session.client();
    logger.info(
        "Login: pid={} user={} application={} client={}:{}",
        session.processId(),
        Json.format(client.userName()),
        Json.format(StatementShape.truncateText(client.applicationName())),
        client.host(),
        client.port());
  }

  /** Precedes the statement, so that neither a crash nor an unknown outcome can omit it. */
  void logSchemaChange(int processId, String userName, StatementShape statement) {
    logger.info(
        "Schema change: pid={} user={} statement={}",
        processId,
        Json.format(userName),
        Json.format(statement.text()));
  }

  void logOutcome(int processId, boolean isCommitted) {
    logger.info(
        "Schema changes {}: pid={}",
        isCommitted ? "committed" : "ended without a confirmed commit",
        processId);
  }
}
