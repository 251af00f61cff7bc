package io.turnstile.subscriber.source;

import static io.turnstile.sql.parser.Identifiers.quoteLiteral;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.subscription.SourceMarker;
import io.turnstile.sql.type.UnsignedValues;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * Replaces the {@link HistoryCheck} for the transactions below {@code unrecordedEndLsn}, of which
 * no commit is stored. A source that has a later {@link SourceMarker} has them too. The methods
 * block.
 */
public record MarkerCheck(SourceSlot slot, long unrecordedEndLsn) {
  private static final int FIRST_VERSION_WITH_MESSAGES = 14;

  /**
   * Requires an open stream of the slot. Returns nothing if the source accepts no message, and the
   * slot has yet to confirm {@code unrecordedEndLsn}.
   */
  public Optional<SourceMarker> createMarker() {
    try (SqlConnection connection = slot.connector().connect(SourceSlot.QUERY_TIMEOUT)) {
      Optional<SourceMarker> marker = tryCommitMessage(connection);
      // A source that was restored before the message has ended the stream.
      slot.requireActive();
      return marker.isPresent() || slot.readConfirmedLsn() < unrecordedEndLsn
          ? marker
          : Optional.of(new SourceMarker(Optional.empty(), unrecordedEndLsn));
    }
  }

  private static Optional<SourceMarker> tryCommitMessage(SqlConnection connection) {
    if (connection.getMajorVersion() < FIRST_VERSION_WITH_MESSAGES
        || connection.queryValue("SELECT pg_is_in_recovery()").equals("t")) {
      return Optional.empty();
    }
    UUID messageId = UUID.randomUUID();
    connection.execute("SET synchronous_commit = local");
    try {
      connection.execute(
          "SELECT pg_logical_emit_message(true, 'turnstile', '%s'::text)".formatted(messageId));
    } catch (SqlException e) {
      if (e.getState() != SqlState.INSUFFICIENT_PRIVILEGE) {
        throw e;
      }
      return Optional.empty();
    }
    return Optional.of(
        new SourceMarker(
            Optional.of(messageId),
            UnsignedValues.parseLsn(connection.queryValue("SELECT pg_current_wal_flush_lsn()"))));
  }

  /**
   * Fails unless the source has the unrecorded transactions. A crash returns the slot as a restore
   * does, but keeps the message. Precedes the stream, because it decodes the slot.
   */
  void requireHistory(SourceMarker marker, List<String> publicationNames, long appliedLsn) {
    long confirmedLsn = slot.readConfirmedLsn();
    if (confirmedLsn >= unrecordedEndLsn) {
      return;
    }
    String applied = UnsignedValues.formatLsn(appliedLsn);
    if (marker.messageId().isEmpty()) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "slot \"%s\" has returned to confirmed_flush_lsn=%s, so the source may have lost transactions before the applied lsn=%s"
                  .formatted(slot.name(), UnsignedValues.formatLsn(confirmedLsn), applied))
          .withHint(
              "If the source has only restarted, run pg_replication_slot_advance(%s, '%s') there. After a restore: %s"
                  .formatted(quoteLiteral(slot.name()), applied, SourceSlot.GAP_HINT));
    }
    String query =
        """
        SELECT count(*) FROM pg_logical_slot_peek_binary_changes(%s, '%s', NULL,
          'proto_version', '1', 'publication_names', %s, 'messages', 'true')
        WHERE get_byte(data, 0) = ascii('M') AND position('%s'::bytea IN data) > 0"""
            .formatted(
                quoteLiteral(slot.name()),
                UnsignedValues.formatLsn(marker.endLsn()),
                quoteLiteral(SourceSlot.formatPublicationNames(publicationNames)),
                marker.messageId().get());
    try (SqlConnection connection = slot.connector().connect(Connector.LONG_TIMEOUT)) {
      if (SourceSlot.retryWhileBusy(() -> connection.queryValue(query)).equals("0")) {
        throw SourceSlot.createGapError(
            "the source has lost the transaction before lsn=%s that has marked its history; the applied lsn is %s"
                .formatted(UnsignedValues.formatLsn(marker.endLsn()), applied));
      }
    }
  }
}
