package io.turnstile.sql.subscription;

import java.util.List;
import java.util.Optional;

/**
 * A subscription to a logical replication slot. Declaration order is the format.
 *
 * @param ownerName the user whom the log names for its writes
 * @param slotName empty after {@code SET (slot_name = NONE)}
 * @param skipLsn the commit LSN of a transaction that is not applied, or 0
 * @param stopLsn no transaction that commits at or after it is applied; 0 for none
 */
public record Subscription(
    String name,
    long id,
    String ownerName,
    Connection connection,
    List<String> publicationNames,
    Optional<String> slotName,
    boolean isEnabled,
    long skipLsn,
    long stopLsn) {
  /** A connection string. Only a connection attempt may read {@code secretText}. */
  public record Connection(String secretText, String redactedText) {
    @Override
    public String toString() {
      return redactedText;
    }
  }

  Subscription withConnection(Connection newConnection) {
    return new Subscription(
        name,
        id,
        ownerName,
        newConnection,
        publicationNames,
        slotName,
        isEnabled,
        skipLsn,
        stopLsn);
  }

  Subscription withState(Optional<String> newSlotName, boolean newIsEnabled) {
    return new Subscription(
        name,
        id,
        ownerName,
        connection,
        publicationNames,
        newSlotName,
        newIsEnabled,
        skipLsn,
        stopLsn);
  }

  Subscription withLsns(long newSkipLsn, long newStopLsn) {
    return new Subscription(
        name,
        id,
        ownerName,
        connection,
        publicationNames,
        slotName,
        isEnabled,
        newSkipLsn,
        newStopLsn);
  }
}
