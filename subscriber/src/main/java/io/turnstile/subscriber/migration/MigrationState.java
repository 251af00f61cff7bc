package io.turnstile.subscriber.migration;

import java.util.List;
import java.util.UUID;

/**
 * One server's state in a migration. {@link Cutover} describes the transitions.
 *
 * @param migrationId equal on the two servers from the first pause on
 * @param version new after each transition, so a delayed statement cannot match a later state
 * @param attemptId of the command that has made the last transition
 * @param closedTableOids the tables of Turnstile that the pause has made read-only
 * @param hasReverseStream whether Turnstile's publication and slot belong to this migration
 */
record MigrationState(
    UUID migrationId,
    UUID version,
    UUID attemptId,
    Phase phase,
    List<Long> closedTableOids,
    boolean hasReverseStream) {
  /** The names are stored. */
  enum Phase {
    WRITING,
    /** Rejects writes, and had them last. Only the other server knows whether they have moved. */
    PAUSED,
    FOLLOWING
  }

  static MigrationState createInitial(UUID migrationId, Phase phase) {
    return new MigrationState(
        migrationId, UUID.randomUUID(), UUID.randomUUID(), phase, List.of(), false);
  }

  MigrationState createSuccessor(Phase newPhase, UUID newAttemptId) {
    return new MigrationState(
        migrationId, UUID.randomUUID(), newAttemptId, newPhase, List.of(), hasReverseStream);
  }

  MigrationState withMigrationId(UUID newId) {
    return new MigrationState(newId, version, attemptId, phase, closedTableOids, hasReverseStream);
  }

  MigrationState withClosedTableOids(List<Long> oids) {
    return new MigrationState(migrationId, version, attemptId, phase, oids, hasReverseStream);
  }

  MigrationState withReverseStream(boolean exists) {
    return new MigrationState(migrationId, version, attemptId, phase, closedTableOids, exists);
  }
}
