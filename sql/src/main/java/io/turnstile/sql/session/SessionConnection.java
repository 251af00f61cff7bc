package io.turnstile.sql.session;

import io.turnstile.sql.SqlException;
import java.net.InetSocketAddress;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a session needs from the protocol layer. Called on the session's current thread. */
public interface SessionConnection {
  /** Any thread may call this. */
  InetSocketAddress getAddress();

  /** Cancels the statement and ends the connection with {@code 57P01}. Any thread may call this. */
  void terminateConnection();

  /**
   * Follows a cancellation, which ends {@link Session#findAwaitedResult}. Any thread may call this.
   */
  void wakeUp();

  /** Sends a warning or a notice. */
  void sendNotice(boolean isWarning, SqlException notice);

  /** Asks the client for {@code COPY} data. */
  void startCopyIn(int columnCount, boolean isBinary);

  /** Returns the next chunk of {@code COPY} data, or null after the last. */
  byte @Nullable [] readCopyData();

  void startCopyOut(int columnCount, boolean isBinary);

  void writeCopyData(byte[] record);

  void endCopyOut();

  /** Removes one prepared statement, or all of them if {@code name} is empty. */
  void deallocateStatements(Optional<String> name);

  /** Closes the portals bound when {@link Session#getLastSavepointNumber} was at least this. */
  void closePortalsSince(long savepointNumber);

  /** Starts the plain queries that are bound and not executed, so that they see no later write. */
  void startBoundQueries();

  boolean hasPortal(String name);

  /** Skips at most {@code maxRowCount} rows of a portal, and returns their count. */
  long skipPortalRows(String name, long maxRowCount);

  /** Declares that the current transaction has effects that a retry must not repeat. */
  void preventRetry();

  /** Returns whether a conflict in the current transaction would be retried without an error. */
  boolean canRetry();

  /** Reserves memory until the current statement ends, or fails with {@code 53200}. */
  void reserveMemory(long sizeBytes);
}
