package io.turnstile.sql;

import io.turnstile.sql.access.FileRole;
import io.turnstile.sql.access.Identity;
import io.turnstile.sql.activity.SingleNode;
import io.turnstile.sql.advisory.LeaseMonitor;
import io.turnstile.sql.session.Portal;
import io.turnstile.sql.session.PreparedCommand;
import io.turnstile.sql.session.Session;
import io.turnstile.sql.session.SessionConnection;
import io.turnstile.sql.session.SessionFactory;
import io.turnstile.sql.session.SessionRegistry;
import io.turnstile.transaction.TransactionException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** A real session on the engine of a {@link TestDatabase}, driven as a simple query drives it. */
final class TestSession implements SessionConnection, AutoCloseable {
  private final SessionRegistry registry = new SessionRegistry(new SingleNode());
  private final SessionFactory factory;
  private final Session session;
  private final long cancellationKey;
  private String lastErrorDetail = "";
  private boolean canRetry;

  TestSession(TestDatabase database) {
    this(database, new LeaseMonitor(database.getTransactionManager(), System::nanoTime));
  }

  TestSession(TestDatabase database, LeaseMonitor leaseMonitor) {
    this(database, leaseMonitor, _ -> new Identity.FileLogin("turnstile", FileRole.ADMIN));
  }

  /** Logs in as the stored role {@code roleName}. */
  TestSession(TestDatabase database, String roleName) {
    this(
        database,
        new LeaseMonitor(database.getTransactionManager(), System::nanoTime),
        sessions ->
            new Identity.RoleLogin(
                roleName, sessions.findStoredRole(roleName, true).orElseThrow().oid()));
  }

  /** Logs in as a user of the users file. */
  TestSession(TestDatabase database, String userName, FileRole role) {
    this(
        database,
        new LeaseMonitor(database.getTransactionManager(), System::nanoTime),
        _ -> new Identity.FileLogin(userName, role));
  }

  private TestSession(
      TestDatabase database,
      LeaseMonitor leaseMonitor,
      Function<SessionFactory, Identity.Login> login) {
    factory =
        new SessionFactory(
            database.getEngine(),
            database.getTransactionManager(),
            registry,
            Optional.empty(),
            leaseMonitor);
    session = factory.openSession(login.apply(factory), Map.of(), this);
    cancellationKey = registry.addSession(session, 1).orElseThrow();
  }

  /** Lets a write run on a provisional snapshot. Its conflict is thrown to the caller. */
  void allowRetries() {
    canRetry = true;
  }

  /** Does what a node does periodically. */
  void enforceRevocations() {
    factory.enforceRevocations();
  }

  /** Returns the detail of the last error, or an empty string. */
  String getLastErrorDetail() {
    return lastErrorDetail;
  }

  SessionRegistry getRegistry() {
    return registry;
  }

  long getCancellationKey() {
    return cancellationKey;
  }

  void cancelStatement() {
    session.cancelStatement();
  }

  /** Returns the outcome of the first statement in {@code text}, or the error of any. */
  Outcome execute(String text) {
    List<Outcome> outcomes = new ArrayList<>();
    try {
      List<PreparedCommand> commands = session.parseQuery(text);
      for (PreparedCommand command : commands) {
        session.startStatement();
        try (Portal portal =
            session.execute(
                command,
                new Object[0],
                outcomes.size() == commands.size() - 1,
                StatementResult.ALL_ROWS)) {
          session.finishCommit();
          outcomes.add(
              Outcome.read(
                  portal.getColumns(),
                  portal::nextRow,
                  portal::getCommandTag,
                  session.getOutputStyle()));
        }
      }
      session.startImplicitCommit();
      session.finishCommit();
      return outcomes.getFirst();
    } catch (SqlException e) {
      lastErrorDetail = e.getFields().getOrDefault(SqlException.Field.DETAIL, "");
      session.failTransaction();
      return Outcome.ofError(e.getState().getCode());
    } finally {
      session.clearCancellation();
      session.finishQuery();
    }
  }

  /** Like {@link #execute}, but also returns a conflict or a failed lock request as an error. */
  Outcome tryExecute(String text) {
    try {
      return execute(text);
    } catch (TransactionException e) {
      session.failTransaction();
      return Outcome.ofError(session.translateFailure(e).getState().getCode());
    }
  }

  @Override
  public void wakeUp() {}

  @Override
  public void close() {
    session.close();
  }

  @Override
  public InetSocketAddress getAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 50_000);
  }

  @Override
  public void terminateConnection() {
    session.terminate();
  }

  @Override
  public void sendNotice(boolean isWarning, SqlException notice) {}

  @Override
  public void startCopyIn(int columnCount, boolean isBinary) {
    throw new UnsupportedOperationException("COPY needs the wire protocol");
  }

  @Override
  public byte[] readCopyData() {
    return null;
  }

  @Override
  public void startCopyOut(int columnCount, boolean isBinary) {
    throw new UnsupportedOperationException("COPY needs the wire protocol");
  }

  @Override
  public void writeCopyData(byte[] record) {}

  @Override
  public void endCopyOut() {}

  @Override
  public void deallocateStatements(Optional<String> name) {}

  @Override
  public void closePortalsSince(long savepointNumber) {}

  @Override
  public void startBoundQueries() {}

  @Override
  public boolean hasPortal(String name) {
    return false;
  }

  @Override
  public long skipPortalRows(String name, long maxRowCount) {
    throw new UnsupportedOperationException("portals need the wire protocol");
  }

  @Override
  public void preventRetry() {}

  @Override
  public boolean canRetry() {
    return canRetry;
  }

  @Override
  public void reserveMemory(long sizeBytes) {}
}
