package io.turnstile.workload.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.workload.EpochClock;
import io.turnstile.workload.PostgresServer;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.load.Isolation;
import io.turnstile.workload.load.LoadGenerator;
import io.turnstile.workload.sale.Action;
import io.turnstile.workload.sale.SaleLayout;
import io.turnstile.workload.sale.SaleLoader;
import io.turnstile.workload.sale.SaleOptions;
import io.turnstile.workload.sale.SaleOptions.Mix;
import io.turnstile.workload.sale.SaleWorkload;
import io.turnstile.workload.sale.WriterHistory;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the mixes other than the sale and the shop together on PostgreSQL, as a reference for their
 * statements.
 */
final class WriteMixesTest {
  @Test
  void checkerAcceptsTheirResultAndDetectsALostUpdate(@TempDir Path directory) throws Exception {
    try (var server = new PostgresServer(directory)) {
      List<SqlEndpoint> endpoints = List.of(server.getEndpoint());
      new SaleLoader(new SaleLayout(3, 2000), 100_000).load(endpoints, 2);
      List<SaleWorkload> workloads =
          Stream.of(Mix.INTERACTIVE, Mix.RANDOM_UPDATE, Mix.HOT_READ_UPDATE, Mix.HOT_LOCK_UPDATE)
              .map(mix -> new SaleOptions(mix, 200, 4, 0, Optional.empty(), Isolation.SERIALIZABLE))
              .map(options -> SaleWorkload.create(server.getEndpoint(), options))
              .toList();
      List<String> expectedNames =
          EnumSet.complementOf(EnumSet.of(Action.SHOP_BUY, Action.SHOP_REFUND)).stream()
              .map(Action::name)
              .toList();
      long startSecond = EpochClock.getSeconds();
      try (var generator =
          LoadGenerator.start(
              endpoints,
              workloads.stream().flatMap(each -> each.clientGroups().stream()).toList(),
              startSecond)) {
        while (!generator
            .summarize(startSecond, EpochClock.getSeconds())
            .operationCounts()
            .keySet()
            .containsAll(expectedNames)) {
          assertThat(EpochClock.getSeconds())
              .as("%s", generator.getErrors())
              .isLessThan(startSecond + 60);
          EpochClock.sleepMicros(20_000);
        }
      }
      List<WriterHistory> histories =
          workloads.stream().flatMap(each -> each.histories().stream()).toList();
      assertThat(SaleChecker.checkNodes(endpoints, histories).violations()).isEmpty();

      server.execute("UPDATE order_history SET version = version - 1 WHERE order_id = 0");
      assertThat(SaleChecker.checkNodes(endpoints, histories).violations())
          .isEqualTo(Map.of(Violation.LOST_UPDATE, 1L));

      // The increments of missing transactions, up to three each, are no repeated writes. One
      // amendment stays, because the checker otherwise skips the table.
      server.execute("UPDATE order_history SET version = version + 1 WHERE order_id = 0");
      server.execute(
          """
          DELETE FROM audit WHERE action = 'AMEND_PAST_ORDERS' AND token <> (
            SELECT min(token) FROM audit WHERE action = 'AMEND_PAST_ORDERS' AND order_number > 0)\
          """);
      assertThat(SaleChecker.checkNodes(endpoints, histories).violations())
          .doesNotContainKey(Violation.REPEATED_WRITE);
    }
  }
}
