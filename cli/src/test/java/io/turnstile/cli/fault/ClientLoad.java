package io.turnstile.cli.fault;

import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.TestCluster;
import io.turnstile.workload.EpochClock;
import io.turnstile.workload.Queries;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.check.CheckResult;
import io.turnstile.workload.listappend.ListAppendWorkload;
import io.turnstile.workload.load.ClientGroup;
import io.turnstile.workload.load.ErrorCount;
import io.turnstile.workload.load.LoadGenerator;
import io.turnstile.workload.load.LoadSummary;
import io.turnstile.workload.sale.SaleOptions;
import io.turnstile.workload.sale.SaleWorkload;
import io.turnstile.workload.sale.WriterHistory;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** The ticket sale and the list-append workload, running together and recording their histories. */
public final class ClientLoad implements AutoCloseable {
  public static final int DEFAULT_WRITES_PER_SECOND = 100;

  /** A closed loop, which saturates the nodes. */
  static final int UNLIMITED_RATE = 0;

  private static final int MIN_WRITE_COUNT = 20;
  private static final int FILLER_ROW_BYTES = 64 << 10;
  private static final int FILLER_ROW_COUNT = 16;

  private final List<SqlEndpoint> endpoints;
  private final SaleWorkload sale;
  private final ListAppendWorkload lists;
  private final LoadGenerator generator;

  public ClientLoad(List<SqlEndpoint> endpoints, int writesPerSecond) {
    this.endpoints = endpoints;
    sale = SaleWorkload.create(endpoints.getFirst(), SaleOptions.createSale(writesPerSecond, 10));
    lists = ListAppendWorkload.create(endpoints.getFirst(), 30, 5);
    List<ClientGroup> groups = new ArrayList<>(sale.clientGroups());
    groups.addAll(lists.clientGroups());
    // Late arrivals are always dropped, so that a fault leaves no backlog for the next one.
    long warmupEndSecond = EpochClock.getSeconds() + Duration.ofDays(1).toSeconds();
    generator = LoadGenerator.start(endpoints, groups, warmupEndSecond);
  }

  List<WriterHistory> getSaleHistories() {
    return sale.histories();
  }

  List<ErrorCount> getErrors() {
    return generator.getErrors();
  }

  /** Waits until clients have received acknowledgments after this call. */
  public void waitUntilWritesCommit() throws Exception {
    long startSecond = EpochClock.getSeconds() + 1;
    waitUntil(
        "writes commit",
        () ->
            generator.summarize(startSecond, EpochClock.getSeconds()).writeLatency().count()
                >= MIN_WRITE_COUNT);
  }

  /** Appends {@code byteCount} incompressible bytes to the log, by overwriting 1 MiB of rows. */
  void appendLogBytes(long byteCount) throws SQLException {
    try (Connection connection = endpoints.getFirst().connect(TestCluster.TIMEOUT)) {
      Queries.execute(
          connection, "CREATE TABLE IF NOT EXISTS filler (id int PRIMARY KEY, content bytea)");
      byte[] content = new byte[FILLER_ROW_BYTES];
      for (int index = 0; index < byteCount / FILLER_ROW_BYTES; index++) {
        ThreadLocalRandom.current().nextBytes(content);
        Queries.queryLong(
            connection,
            "INSERT INTO filler VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET content = excluded.content RETURNING id",
            index % FILLER_ROW_COUNT,
            content);
      }
    }
  }

  /** Stops the clients, and checks both histories on each of {@code checkedEndpoints}. */
  public LoadSummary stopAndCheck(List<SqlEndpoint> checkedEndpoints) {
    generator.close();
    assertPassed(sale.check(checkedEndpoints));
    assertPassed(lists.check(checkedEndpoints));
    return generator.summarize(0, Long.MAX_VALUE);
  }

  static void assertPassed(CheckResult result) {
    assertThat(result.isPassed()).as(result.describe()).isTrue();
    assertThat(result.transactionCount()).as(result.describe()).isPositive();
  }

  @Override
  public void close() {
    generator.close();
  }
}
