package io.turnstile.subscriber.migration;

import static io.turnstile.subscriber.migration.Migration.NAME;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.type.UnsignedValues;
import io.turnstile.subscriber.migration.MigrationException.Kind;
import io.turnstile.subscriber.migration.MigrationState.Phase;
import io.turnstile.subscriber.source.ConnectionString;
import io.turnstile.subscriber.source.SourceSlot;
import io.turnstile.subscriber.source.SourceSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;

/**
 * Moves the writes from one server, the <em>writer</em>, to the other, the <em>follower</em>. Each
 * has a {@link MigrationState}, and each transition is a compare-and-set in the transaction that
 * changes the server's access:
 *
 * <ol>
 *   <li>The pause: the writer goes from {@code WRITING} to {@code PAUSED}.
 *   <li>The decision: the follower goes from {@code FOLLOWING} to {@code WRITING}, if it still has
 *       the version that it had before the pause.
 *   <li>The end: the writer goes from {@code PAUSED} to {@code FOLLOWING}.
 * </ol>
 *
 * <p>A paused writer returns to {@code WRITING} only if the decision can never commit: either the
 * command that has paused it has not sent the decision, or the follower has got a new version.
 */
public final class Cutover {
  /** Limits the wait for the follower once the writer accepts writes again. */
  private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(10);

  private final Migration migration;
  private final CutoverOptions options;
  private final StateLoader loader;
  private final ReverseStream reverseStream;
  private final PostgresSide postgres;
  private final TurnstileSide turnstile;
  private final Side writer;
  private final Side follower;
  private final UUID attemptId = UUID.randomUUID();
  private boolean isDecisionSent;

  private Cutover(Migration migration, CutoverOptions options, boolean isBack) {
    this.migration = migration;
    this.options = options;
    loader = StateLoader.create(migration);
    reverseStream = new ReverseStream(migration, loader.postgresStore(), loader.turnstileStore());
    postgres = new PostgresSide(migration, loader.postgresStore());
    turnstile = new TurnstileSide(migration, loader.turnstileStore(), reverseStream);
    writer = isBack ? turnstile : postgres;
    follower = isBack ? postgres : turnstile;
  }

  /** {@code reverseAddress} is Turnstile's, as PostgreSQL reaches it, if it is to follow. */
  public static void moveToTurnstile(
      Migration migration, CutoverOptions options, Optional<ConnectionString> reverseAddress) {
    new Cutover(migration, options, false).runCutover(reverseAddress);
  }

  public static void moveToPostgres(Migration migration, CutoverOptions options) {
    new Cutover(migration, options, true).runCutover(Optional.empty());
  }

  private void runCutover(Optional<ConnectionString> reverseAddress) {
    Migration.repeatUntilDone(Deadline.startTimeout(CLEANUP_TIMEOUT), this::resolveAttempts);
    if (follower.store().getPhase() != Phase.WRITING) {
      if (!(follower.equals(turnstile)
          ? loader.isFollowingSource()
          : migration.hasSubscription(postgres.server()))) {
        removeIdleFence();
        migration.printLine(describeState());
        throw follower.equals(turnstile)
            ? StateLoader.createMissingMigrationError()
            : new MigrationException(
                "PostgreSQL does not follow Turnstile, because the cutover had no --reverse");
      }
      try {
        moveWrites(reverseAddress);
      } catch (RuntimeException failure) {
        if (abandonUnlessDecided(failure)) {
          throw failure;
        }
      }
    }
    Migration.repeatUntilDone(options.startTimeout(), this::cleanUp);
    if (follower.store().getPhase() != Phase.WRITING) {
      throw new MigrationException("another command has moved the writes. " + describeState());
    }
    migration.printLine(describeState());
  }

  private void cleanUp() {
    resolveAttempts();
    removeIdleFence();
  }

  private void removeIdleFence() {
    if (postgres.store().getPhase() == Phase.WRITING) {
      postgres.removeFence();
    }
  }

  /**
   * Finishes or undoes the earlier attempts in either direction, and invalidates their statements
   * that are still in transit. One side is then {@code WRITING}, and the other {@code FOLLOWING}.
   */
  private void resolveAttempts() {
    loader.loadStates();
    boolean isPostgresFirst =
        postgres.store().getPhase() == Phase.PAUSED
            || (postgres.store().getPhase() == Phase.WRITING
                && turnstile.store().getPhase() != Phase.PAUSED);
    Side first = isPostgresFirst ? postgres : turnstile;
    Side second = isPostgresFirst ? turnstile : postgres;
    if (first.store().getPhase() == Phase.PAUSED && second.store().getPhase() == Phase.WRITING) {
      renewVersion(second, "");
      first.finishCutover(attemptId);
    } else if (first.store().getPhase() != Phase.FOLLOWING
        && second.store().getPhase() == Phase.FOLLOWING) {
      if (!reopenUnlessDecided(first, second)) {
        resolveAttempts();
      } else if (first.equals(postgres)) {
        reverseStream.remove();
      } else {
        turnstile.store().executeInState(TurnstileSide.PUBLICATION_RELEASE);
      }
    } else {
      throw new MigrationException(
          "PostgreSQL has phase=%s and Turnstile phase=%s in %s; expected one side with the writes"
              .formatted(
                  postgres.store().getPhase(), turnstile.store().getPhase(), StateStore.TABLE));
    }
  }

  /**
   * The state of {@code oldSide} must have been read before this call: a pause that has begun since
   * then can still be decided. Returns false if {@code newSide} has the writes.
   */
  private boolean reopenUnlessDecided(Side oldSide, Side newSide) {
    if (readPhase(newSide) != Phase.FOLLOWING) {
      return false;
    }
    renewVersion(
        newSide,
        newSide.equals(turnstile) && !loader.isFollowingSource()
            ? ""
            : newSide.formatSubscriptionReset());
    reopenWrites(oldSide);
    return true;
  }

  private static Phase readPhase(Side side) {
    return side.store().readState().orElseThrow(StateLoader::createMissingMigrationError).phase();
  }

  private void renewVersion(Side side, String statements) {
    MigrationState state = side.store().getState();
    side.store().changeState(state.createSuccessor(state.phase(), attemptId), statements);
  }

  /** For a side that is not paused, the new version invalidates a pause that is in transit. */
  private void reopenWrites(Side side) {
    MigrationState state = side.store().getState();
    side.store()
        .changeState(
            state.createSuccessor(Phase.WRITING, attemptId),
            state.phase() == Phase.PAUSED ? side.formatReopening() : "");
  }

  /** Returns false if the decision has committed. */
  private boolean abandonUnlessDecided(RuntimeException failure) {
    try {
      if (!Migration.repeatUntilResult(options.startRecoveryTimeout(), this::tryAbandon)) {
        return false;
      }
    } catch (SqlException | MigrationException e) {
      throw new MigrationException(
          "%s; writes can be stopped on both sides until you repeat the command, because of: %s"
              .formatted(failure.getMessage(), e.getMessage()));
    }
    migration.printLine(
        "The cutover is abandoned. " + writer.server().getName() + " accepts writes.");
    Deadline deadline = Deadline.startTimeout(CLEANUP_TIMEOUT);
    follower.server().setDeadline(Optional.of(deadline));
    try {
      Migration.repeatUntilDone(deadline, this::cleanUp);
    } catch (SqlException | MigrationException e) {
      migration.printLine(
          "Notice: %s may not follow until you repeat the command, because of: %s"
              .formatted(follower.server().getName(), e.getMessage()));
    }
    return true;
  }

  private boolean tryAbandon() {
    if (readPhase(writer) == Phase.FOLLOWING) {
      return false;
    }
    if (isDecisionSent || !writer.store().getState().attemptId().equals(attemptId)) {
      return reopenUnlessDecided(writer, follower);
    }
    reopenWrites(writer);
    return true;
  }

  private void moveWrites(Optional<ConnectionString> reverseAddress) {
    var preconditions = new CutoverCheck(writer.server(), follower.server());
    if (writer.equals(turnstile)) {
      turnstile.lockPublication();
    }
    List<String> tables = preconditions.requireFollowedTables();
    if (follower.equals(turnstile)) {
      turnstile.closeFollowingObjects();
      new SessionDefaults(migration).copyToRoles(turnstile.store());
    }
    reverseAddress.ifPresent(address -> reverseStream.prepare(address, tables));
    try (var proof = new EqualityProof(migration, writer, follower)) {
      if (options.shouldCompareRows()) {
        if (follower.equals(turnstile)) {
          compareAtStopLsn(proof);
        } else {
          compareAtPause(proof);
        }
      }
      requireAssignableSequences();
      runInPause(
          pause -> {
            migration.printLine("Stopping the writes in " + writer.server().getName());
            writer.stopWrites(createPausedState(), pause);
            waitForFollower(pause);
            reverseAddress.ifPresent(_ -> reverseStream.createSlot());
            String opening =
                follower.formatOpening(new ServerSequences(writer.server()).readStates());
            if (!tables.equals(preconditions.requireFollowedTables())
                || !writer.areWritesStopped()) {
              throw new MigrationException(
                  "the tables of %s have changed during the cutover"
                      .formatted(writer.server().getName()));
            }
            if (options.shouldCompareRows()) {
              proof.compareChangedTables(pause);
            }
            isDecisionSent = true;
            follower
                .store()
                .changeState(
                    follower.store().getState().createSuccessor(Phase.WRITING, attemptId), opening);
            migration.printLine(
                "Writes were stopped for " + pause.getElapsedTime().toMillis() + " ms");
            return true;
          });
    }
  }

  /** Finds a value beyond the limits of an adapted sequence before the pause does. */
  private void requireAssignableSequences() {
    if (follower.equals(turnstile)) {
      var sequences = new ServerSequences(turnstile.server());
      turnstile
          .server()
          .execute(
              "BEGIN;"
                  + sequences.formatOpening(new ServerSequences(postgres.server()).readStates())
                  + "ROLLBACK");
    }
  }

  /** Turnstile's subscription waits at PostgreSQL's snapshot only until its own is open. */
  private void compareAtStopLsn(EqualityProof proof) {
    String alteration = "ALTER SUBSCRIPTION " + NAME;
    turnstile.store().executeInState(alteration + " DISABLE");
    SourceSnapshot expected =
        new SourceSlot(proof.getWriterConnector(), NAME)
            .openSnapshot(RowComparison.CONNECTION_COUNT);
    turnstile
        .store()
        .executeInState(
            "%s SET (stop_lsn = '%s'); %1$s ENABLE"
                .formatted(alteration, UnsignedValues.formatLsn(expected.lsn())));
    if (!Migration.waitUntil(
        options.startTimeout(), () -> Migration.hasApplied(turnstile.server(), expected.lsn()))) {
      throw createTimeout("--timeout");
    }
    SourceSnapshot actual = proof.openFollowerSnapshot();
    turnstile.store().executeInState(alteration + " SET (stop_lsn = NONE)");
    proof.compareSnapshots(expected, actual);
  }

  /** PostgreSQL's subscription cannot stop at an LSN, so a first pause opens the snapshots. */
  private void compareAtPause(EqualityProof proof) {
    List<SourceSnapshot> snapshots =
        runInPause(
            pause -> {
              migration.printLine("Stopping the writes in Turnstile, to open the snapshots");
              turnstile.closeTables(createPausedState(), pause);
              waitForFollower(pause);
              List<SourceSnapshot> opened =
                  pause.callBeforeEnd(
                      "opening the snapshots",
                      () -> List.of(proof.openWriterSnapshot(), proof.openFollowerSnapshot()));
              reopenWrites(turnstile);
              migration.printLine(
                  "Writes were stopped for " + pause.getElapsedTime().toMillis() + " ms");
              return opened;
            });
    proof.compareSnapshots(snapshots.getFirst(), snapshots.getLast());
  }

  private MigrationState createPausedState() {
    return writer
        .store()
        .getState()
        .createSuccessor(Phase.PAUSED, attemptId)
        .withMigrationId(follower.store().getState().migrationId());
  }

  /** Runs {@code body} once the lag is short. No statement in it outlasts {@code --max-pause}. */
  private <T> T runInPause(Function<Deadline, T> body) {
    if (!options.waitForShortLag(follower.server(), writer::readLsn)) {
      throw createTimeout("--timeout");
    }
    if (follower.equals(turnstile)) {
      turnstile.requirePositionInSourceLog();
    }
    Deadline pause = Deadline.startTimeout(options.maxPause());
    List<Server> servers = List.of(writer.server(), follower.server());
    servers.forEach(server -> server.setDeadline(Optional.of(pause)));
    try {
      return body.apply(pause);
    } catch (SqlException e) {
      throw pause.hasPassed()
          ? new MigrationException(Kind.TIMEOUT, "--max-pause has passed: " + e.getMessage())
          : e;
    } finally {
      servers.forEach(server -> server.setDeadline(Optional.empty()));
    }
  }

  private void waitForFollower(Deadline pause) {
    long barrier = writer.readLsn();
    if (!Migration.waitUntil(pause, () -> Migration.hasApplied(follower.server(), barrier))) {
      throw createTimeout("--max-pause");
    }
  }

  private MigrationException createTimeout(String optionName) {
    String cause = follower.describeLag();
    return new MigrationException(
        Kind.TIMEOUT,
        "%s has not caught up within %s%s"
            .formatted(
                follower.server().getName(), optionName, cause.isEmpty() ? "" : ": " + cause));
  }

  private String describeState() {
    if (postgres.store().getPhase() == Phase.WRITING) {
      return "PostgreSQL accepts writes, and Turnstile "
          + (loader.isFollowingSource() ? "follows." : "rejects them.");
    }
    return "Turnstile accepts writes. PostgreSQL rejects them, and "
        + (migration.hasSubscription(postgres.server())
            ? "follows Turnstile."
            : "keeps the rows that it has.");
  }
}
