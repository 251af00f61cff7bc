package io.turnstile.workload.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.workload.EpochClock;
import io.turnstile.workload.PostgresServer;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.WorkloadException;
import io.turnstile.workload.check.CheckResult;
import io.turnstile.workload.check.Violation;
import io.turnstile.workload.check.Workload;
import io.turnstile.workload.listappend.ListAppendWorkload;
import io.turnstile.workload.sale.SaleLayout;
import io.turnstile.workload.sale.SaleLoader;
import io.turnstile.workload.sale.SaleOptions;
import io.turnstile.workload.sale.SaleWorkload;
import io.turnstile.workload.sale.SeatMapReads;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class LoadGeneratorTest {
  private static PostgresServer server;
  private static List<SqlEndpoint> endpoints;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    server = new PostgresServer(directory);
    server.execute("ALTER DATABASE turnstile SET deadlock_timeout = '10ms'");
    endpoints = List.of(server.getEndpoint());
    new SaleLoader(new SaleLayout(3, 2000), 100_000, SaleOptions.Mix.SHOP).load(endpoints, 2);
    // The shop's data leaves this table of random-update empty.
    server.execute(
        "INSERT INTO order_history SELECT n, gen_random_uuid(), 1, 1, now(), '', '', '', '', '', '', 0 FROM generate_series(0, 124) n");
  }

  @AfterAll
  static void stopServer() throws IOException {
    server.close();
  }

  @Test
  void runsEveryMix() throws Exception {
    for (SaleOptions.Mix mix : SaleOptions.Mix.values()) {
      if (mix != SaleOptions.Mix.SHOP_COVERED) {
        checkMix(mix);
      }
    }
    assertThatThrownBy(() -> createSale(SaleOptions.Mix.SHOP_COVERED))
        .hasMessageContaining("workload init --mix shop-covered`");
    server.execute(
        "CREATE INDEX shop_orders_covering_idx ON shop_orders (customer_id) INCLUDE (total_cents)");
    try {
      checkMix(SaleOptions.Mix.SHOP_COVERED);
      assertThatThrownBy(() -> createSale(SaleOptions.Mix.SHOP))
          .hasMessageContaining("workload init --mix shop`");
    } finally {
      server.execute("DROP INDEX shop_orders_covering_idx");
    }
  }

  private void checkMix(SaleOptions.Mix mix) {
    SaleWorkload sale = createSale(mix);
    LoadSummary summary = runUntil(sale, total -> !total.operationCounts().isEmpty(), () -> {});
    assertThat(summary.refusedWriteCount() + summary.failedReadCount()).as("%s", mix).isZero();
    assertThat(sale.check(endpoints).violations()).as("%s", mix).isEmpty();
  }

  @Test
  void keepsHistoriesValidWhenConnectionsAreTerminated() {
    for (Workload workload :
        List.of(
            createSale(SaleOptions.Mix.SALE),
            ListAppendWorkload.create(server.getEndpoint(), 0, 1))) {
      CheckResult result = checkWithTerminatedConnections(workload);
      assertThat(result.isPassed()).as(result.describe()).isTrue();
    }
  }

  /** PostgreSQL itself lets a rare cycle through at SERIALIZABLE, if appends are concurrent. */
  @Test
  void recordsConcurrentAppendsWhenConnectionsAreTerminated() {
    CheckResult result =
        checkWithTerminatedConnections(ListAppendWorkload.create(server.getEndpoint(), 0, 4));
    assertThat(result.violations().keySet())
        .as(result.describe())
        .isSubsetOf(Violation.DEPENDENCY_CYCLE);
  }

  @Test
  void retriesReadsWhenConnectionsAreTerminated() {
    LoadSummary summary =
        runUntil(
            createSale(SaleOptions.Mix.POINT_READ),
            total -> total.retryCount() + total.failedReadCount() >= 10,
            LoadGeneratorTest::terminateConnections);
    assertThat(summary.failedReadCount()).isZero();
  }

  @Test
  void findsCycleInListAppendAtReadCommitted() {
    var workload = ListAppendWorkload.create(server.getEndpoint(), 0, 8, Isolation.READ_COMMITTED);
    runUntil(workload, total -> total.writeLatency().count() >= 2000, () -> {});
    assertThat(workload.check(endpoints).violations()).containsKey(Violation.DEPENDENCY_CYCLE);
  }

  @Test
  void separatesExpiredArrivalsFromServerErrors() {
    LoadSummary expired = runFailingWrites(EpochClock.getSeconds() - 60);
    assertThat(expired.expiredWriteCount()).isPositive().isEqualTo(expired.refusedWriteCount());
    assertThat(expired.serverErrorWriteCount()).isZero();

    LoadSummary rejected = runFailingWrites(EpochClock.getSeconds());
    assertThat(rejected.serverErrorWriteCount())
        .isPositive()
        .isEqualTo(rejected.refusedWriteCount());
    assertThat(rejected.expiredWriteCount()).isZero();
  }

  /** The writes arrive in {@code epochSecond}. */
  private static LoadSummary runFailingWrites(long epochSecond) {
    Operation failingWrite =
        new Operation() {
          @Override
          public String getName() {
            return "FAILING_WRITE";
          }

          @Override
          public void attempt(Session session) throws SQLException {
            throw new SQLException("permission denied", "42501");
          }
        };
    var schedule = new ArrivalSchedule(100, epochSecond * EpochClock.MICROS_PER_SECOND, 0, _ -> 1);
    schedule.endAt((epochSecond + 1) * EpochClock.MICROS_PER_SECOND);
    var metrics = new LoadMetrics();
    var session = new Session(endpoints, 0, List.of(), new CommitOrder());
    new ClientLoop(Category.WRITE, () -> failingWrite, session, schedule, metrics, () -> false)
        .run();
    return LoadSummary.summarize(List.of(metrics.takeInterval(0, 0)), 0, 1);
  }

  /** The only client stalls in its first write, so nothing ends within the window. */
  @Test
  void countsWritesThatEndOrBeginAfterTheirWindow() {
    long startSecond = EpochClock.getSeconds() + 1;
    Operation stalledWrite =
        new Operation() {
          @Override
          public String getName() {
            return "STALLED_WRITE";
          }

          @Override
          public void attempt(Session session) {
            EpochClock.sleepUntil((startSecond + 3) * EpochClock.MICROS_PER_SECOND);
          }
        };
    var group = new ClientGroup(Category.WRITE, 200, List.of(() -> stalledWrite), List.of());
    var generator = LoadGenerator.startAt(endpoints, List.of(group), startSecond);

    generator.finishAt(startSecond + 1);

    LoadSummary summary = generator.summarize(startSecond, startSecond + 1);
    assertThat(summary.writesPerSecond()).isZero();
    assertThat(summary.writeLatency().count()).isBetween(100L, 300L);
    assertThat(summary.writeLatency().p50Millis()).isGreaterThan(2000);
  }

  @Test
  void acceptsCurrentSeatMapsAndFailsOnAStaleOne() {
    var reads = new SeatMapReads(server.getEndpoint());
    ClientGroup readers = reads.createReaders(0, 2, Optional.empty());
    runUntil(
        List.of(reads.createMarkerWriter(), readers),
        total -> total.writeLatency().count() >= 20 && total.readLatency().count() >= 1000,
        () -> {});

    var staleReaders =
        new ClientGroup(
            Category.READ, 0, readers.clients(), List.of("BEGIN ISOLATION LEVEL REPEATABLE READ"));
    assertThatThrownBy(
            () -> runUntil(List.of(reads.createMarkerWriter(), staleReaders), _ -> false, () -> {}))
        .isInstanceOf(WorkloadException.class)
        .rootCause()
        .hasMessageContaining("expected at least");
  }

  @Test
  void refusesToLoadOverExistingSale() {
    assertThatThrownBy(() -> new SaleLoader(SaleLayout.DEFAULT, 0).load(endpoints, 1))
        .isInstanceOf(WorkloadException.class)
        .hasMessageContaining("already exists");
  }

  @Test
  void schedulesArrivalsIndependentlyOfClientsAfterWarmup() {
    var schedule = new ArrivalSchedule(1000, 0, 5_000_000, _ -> 1);
    assertThat(schedule.claimArrival(4_000_000))
        .as("a warm-up drops its backlog")
        .isGreaterThan(3_900_000);
    long arrivalMicros = 0;
    for (int index = 0; index < 10_000; index++) {
      arrivalMicros = schedule.claimArrival(60_000_000);
    }
    assertThat(arrivalMicros).isBetween(14_000_000L, 16_000_000L);
    assertThat(schedule.getBacklogMicros(60_000_000)).isEqualTo(60_000_000 - arrivalMicros);
  }

  @Test
  void treatsErrorAsUnknownOnlyAfterCommitRequest() {
    for (String sqlState : List.of("08006", "40003", "57P01", "XX000")) {
      assertThat(Outcome.classify(sqlState, true)).isEqualTo(Outcome.UNKNOWN);
      assertThat(Outcome.classify(sqlState, false)).isEqualTo(Outcome.ABORTED);
    }
    assertThat(Outcome.classify("40001", true)).isEqualTo(Outcome.ABORTED);
    assertThat(Outcome.classify("0A000", true)).isEqualTo(Outcome.REJECTED);
  }

  private static CheckResult checkWithTerminatedConnections(Workload workload) {
    runUntil(
        workload,
        total -> total.unknownWriteCount() >= 10 && total.writeLatency().count() >= 100,
        LoadGeneratorTest::terminateConnections);
    CheckResult result = workload.check(endpoints);
    assertThat(result.transactionCount()).isGreaterThanOrEqualTo(100);
    return result;
  }

  private static SaleWorkload createSale(SaleOptions.Mix mix) {
    return SaleWorkload.create(
        server.getEndpoint(),
        new SaleOptions(mix, 0, 4, 0, Optional.empty(), Isolation.SERIALIZABLE));
  }

  private static LoadSummary runUntil(
      Workload workload, Predicate<LoadSummary> condition, Runnable fault) {
    return runUntil(workload.clientGroups(), condition, fault);
  }

  private static LoadSummary runUntil(
      List<ClientGroup> groups, Predicate<LoadSummary> condition, Runnable fault) {
    var generator = LoadGenerator.start(endpoints, groups, 0);
    try (generator) {
      while (!condition.test(generator.summarize(0, EpochClock.getSeconds()))) {
        EpochClock.sleepMicros(100_000);
        fault.run();
      }
    }
    return generator.summarize(0, Long.MAX_VALUE);
  }

  private static void terminateConnections() {
    try {
      server.execute(
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'turnstile-workload' AND pid <> pg_backend_pid()");
    } catch (SQLException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
