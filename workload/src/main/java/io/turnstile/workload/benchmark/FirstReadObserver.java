package io.turnstile.workload.benchmark;

import io.turnstile.workload.EpochClock;
import io.turnstile.workload.Queries;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.Tasks;
import io.turnstile.workload.WorkloadException;
import io.turnstile.workload.check.CheckResult;
import io.turnstile.workload.check.SaleChecker;
import io.turnstile.workload.check.Snapshot;
import io.turnstile.workload.sale.WriterHistory;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/**
 * Takes two snapshots as soon as a joiner accepts reads. The first allows staleness, so the joiner
 * need not hide an early gate by waiting for the log; the second is strict, and defines the time to
 * serve. Scanning them would disturb the measurement, so they stay open until {@link
 * #checkFirstReads}.
 */
public final class FirstReadObserver implements JoinerObserver {

  /** Any other error, such as a missing table, is a wrong answer to an accepted read. */
  private static final List<String> REFUSAL_CLASSES = List.of("08", "40", "53", "57");

  /** Each poll is a new connection, whose CPU time the measured join would pay for. */
  private static final int EARLY_POLL_INTERVAL_FACTOR = 5;

  private static final Pattern EARLY_PHASE =
      Pattern.compile("phase=(REGISTERING|STARTING_TAIL|COPYING)");

  private final long pollIntervalMicros;
  private final BooleanSupplier isCopyNearlyDone;
  private final SqlEndpoint endpoint;
  private final List<WriterHistory> histories;
  private final CountDownLatch scanRequested = new CountDownLatch(1);
  private final Future<CheckResult> result;
  private volatile long servingMicros;
  private volatile String lastError = "";
  private volatile boolean isClosed;

  /** The join's start, or the last poll that found it copying. The polling thread owns it. */
  private long requiredBeforeMicros;

  private interface SnapshotFactory {
    Snapshot take(Connection connection) throws SQLException;
  }

  /** Starts polling. Every write acknowledged before {@code joinStartMicros} must be visible. */
  public FirstReadObserver(
      SqlEndpoint endpoint, long joinStartMicros, List<WriterHistory> histories) {
    this(endpoint, joinStartMicros, histories, POLL_INTERVAL_MICROS, () -> true);
  }

  /** Polls less often until {@code isCopyNearlyDone}, or until the joiner reports a later phase. */
  FirstReadObserver(
      SqlEndpoint endpoint,
      long joinStartMicros,
      List<WriterHistory> histories,
      long pollIntervalMicros,
      BooleanSupplier isCopyNearlyDone) {
    this.pollIntervalMicros = pollIntervalMicros;
    this.isCopyNearlyDone = isCopyNearlyDone;
    this.endpoint = endpoint;
    this.histories = histories;
    requiredBeforeMicros = joinStartMicros;
    result = Tasks.start("first-read-" + endpoint, this::observe);
  }

  private CheckResult observe() throws InterruptedException {
    List<Snapshot> snapshots = new ArrayList<>();
    poll(connection ->
            Snapshot.takeStale(endpoint + " first stale read", connection, requiredBeforeMicros))
        .ifPresent(snapshots::add);
    Optional<Snapshot> strict =
        poll(connection -> Snapshot.takeStrict(endpoint + " first strict read", connection));
    if (strict.isEmpty()) {
      snapshots.forEach(Snapshot::close);
      return CheckResult.createFailure(endpoint + " never served: " + lastError);
    }
    servingMicros = strict.get().takenByMicros();
    snapshots.add(strict.get());
    scanRequested.await();
    if (isClosed) {
      snapshots.forEach(Snapshot::close);
      return CheckResult.createFailure(endpoint + " was not checked");
    }
    return CheckResult.combine(
        Tasks.mapInParallel(snapshots, snapshot -> SaleChecker.checkSnapshot(snapshot, histories)));
  }

  private Optional<Snapshot> poll(SnapshotFactory factory) {
    while (scanRequested.getCount() > 0) {
      long pollMicros = EpochClock.getMicros();
      Connection connection = null;
      try {
        connection = endpoint.connect(SqlEndpoint.BULK_TIMEOUT);
        return Optional.of(factory.take(connection));
      } catch (SQLException exception) {
        if (connection != null) {
          Queries.discard(connection);
        }
        lastError = String.valueOf(exception.getMessage());
        if (lastError.contains("phase=COPYING")) {
          // The ready barrier follows the copy, so it follows every write acknowledged by now.
          requiredBeforeMicros = pollMicros;
        }
        String sqlState = String.valueOf(exception.getSQLState());
        if (REFUSAL_CLASSES.stream().noneMatch(sqlState::startsWith)) {
          throw new WorkloadException(
              endpoint + " failed a read with sqlState=" + sqlState, exception);
        }
      }
      boolean isEarly = EARLY_PHASE.matcher(lastError).find() && !isCopyNearlyDone.getAsBoolean();
      EpochClock.sleepUntil(
          pollMicros + pollIntervalMicros * (isEarly ? EARLY_POLL_INTERVAL_FACTOR : 1));
    }
    return Optional.empty();
  }

  @Override
  public OptionalLong getServingMicros() {
    if (result.state() == Future.State.FAILED) {
      Tasks.getResult(result);
    }
    return servingMicros == 0 ? OptionalLong.empty() : OptionalLong.of(servingMicros);
  }

  @Override
  public String getLastError() {
    return lastError;
  }

  @Override
  public CheckResult checkFirstReads() {
    scanRequested.countDown();
    return Tasks.getResult(result);
  }

  @Override
  public void close() {
    isClosed = true;
    scanRequested.countDown();
  }
}
