package io.turnstile.subscriber.migration;

import io.turnstile.subscriber.source.SqlConnection;
import java.util.Map;
import java.util.UUID;

/** What a {@link Cutover} does differently on PostgreSQL and on Turnstile. */
sealed interface Side permits PostgresSide, TurnstileSide {
  Server server();

  StateStore store();

  /** Returns an LSN after every acknowledged commit. */
  long readLsn();

  /** Returns a query for {@link TableLayout#readLayouts}. */
  String formatFingerprintQuery(boolean isFollowing);

  default Map<String, TableLayout> readLayouts(SqlConnection connection, boolean isFollowing) {
    return TableLayout.readLayouts(connection, formatFingerprintQuery(isFollowing));
  }

  // On the side that has the writes.

  /** Stores {@code paused}. Returns once no write can commit, and no sequence returns a value. */
  void stopWrites(MigrationState paused, Deadline pause);

  /** Returns whether all tables still reject writes. */
  boolean areWritesStopped();

  /** Returns the statements that undo {@link #stopWrites}. They need no other server. */
  String formatReopening();

  /** Follows the other side's decision, and ends in the phase {@code FOLLOWING}. Idempotent. */
  void finishCutover(UUID attemptId);

  // On the side that follows.

  /** Returns the statements of the decision, which also disable this side's subscription. */
  String formatOpening(Map<String, ServerSequences.State> sequenceStates);

  /** Returns statements that undo an attempt's changes to this side's subscription. */
  String formatSubscriptionReset();

  /** Returns a sentence for the operator on why this side lags, or an empty string. */
  String describeLag();
}
