package io.turnstile.sql.replication;

import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import io.turnstile.storage.ReadView;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The cluster's logical replication slots, for SQL. The methods block until they are done or {@code
 * context} is interrupted, and those that change a slot check its user's privilege. Thread-safe.
 */
public interface ReplicationSlots {
  String PLUGIN_NAME = "pgoutput";

  /** A consumer that is silent for this long loses its slot. */
  Duration CONSUMER_TIMEOUT = Duration.ofMinutes(1);

  /** The values of {@code pg_replication_slots.wal_status}. */
  enum LogStatus {
    RESERVED,
    /** Only nodes that do not answer can have the slot's log. */
    UNRESERVED,
    LOST
  }

  /**
   * A connection that streams a slot.
   *
   * @param sentPosition it has sent every transaction through this position
   * @param flushedPosition the consumer has confirmed every transaction through this position
   */
  record Sender(
      int nodeId,
      int processId,
      String userName,
      String applicationName,
      long sentPosition,
      long flushedPosition,
      boolean isCatchingUp) {}

  /**
   * A slot.
   *
   * @param lsns those of the history in which the slot was created
   * @param lagMillis how long this node has had the oldest commit that the slot has not confirmed
   * @param retainedBytes this node's log after {@code restartPosition}
   */
  record Slot(
      String name,
      Lsns lsns,
      long restartPosition,
      long confirmedPosition,
      LogStatus logStatus,
      long lagMillis,
      long retainedBytes,
      Optional<Sender> sender) {}

  /** Those of an engine that belongs to no cluster. */
  ReplicationSlots NONE = new ReplicationSlots() {};

  /** Returns those of the newest history that this node knows. Does not block. */
  default Lsns getLsns() {
    return Lsns.INITIAL;
  }

  default List<Slot> listSlots(ExecutionContext context) {
    return List.of();
  }

  /** Returns the position after which the new slot has every transaction. */
  default long createSlot(
      String name, String pluginName, boolean isTemporary, ExecutionContext context) {
    throw createUnsupported();
  }

  default void dropSlot(String name, boolean shouldWait, ExecutionContext context) {
    throw createUnsupported();
  }

  /** Skips the transactions through {@code position}, and returns the confirmed position. */
  default long advanceSlot(String name, long position, ExecutionContext context) {
    throw createUnsupported();
  }

  /** Returns the snapshot that a slot has exported on any node, which the caller must close. */
  default ReadView importSnapshot(String snapshotName, ExecutionContext context) {
    throw createUnsupported();
  }

  private static SqlException createUnsupported() {
    return SqlException.createUnsupported("replication outside a cluster");
  }
}
