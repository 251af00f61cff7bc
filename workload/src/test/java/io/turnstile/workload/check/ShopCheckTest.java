package io.turnstile.workload.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.workload.EpochClock;
import io.turnstile.workload.PostgresServer;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.load.Isolation;
import io.turnstile.workload.load.LoadGenerator;
import io.turnstile.workload.sale.SaleLayout;
import io.turnstile.workload.sale.SaleLoader;
import io.turnstile.workload.sale.SaleOptions;
import io.turnstile.workload.sale.SaleWorkload;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the mix {@code shop} on PostgreSQL, and damages its result in discarded transactions. */
final class ShopCheckTest {
  private static final String NEWEST_ORDER =
      " WHERE order_id = (SELECT order_id FROM shop_orders WHERE writer_id > 0 ORDER BY earlier_order_count DESC LIMIT 1)";

  @Test
  void coveredMixNeedsItsOwnData(@TempDir Path directory) throws Exception {
    try (var server = new PostgresServer(directory)) {
      SqlEndpoint endpoint = server.getEndpoint();
      new SaleLoader(new SaleLayout(3, 2000), 100_000, SaleOptions.Mix.SHOP_COVERED)
          .load(List.of(endpoint), 2);
      assertThat(
              SaleWorkload.create(endpoint, createOptions(SaleOptions.Mix.SHOP_COVERED))
                  .clientGroups())
          .isNotEmpty();
      assertThatThrownBy(() -> SaleWorkload.create(endpoint, createOptions(SaleOptions.Mix.SHOP)))
          .hasMessageContaining("workload init --mix shop`");
    }
  }

  private static SaleOptions createOptions(SaleOptions.Mix mix) {
    return new SaleOptions(mix, 0, 4, 0, Optional.empty(), Isolation.SERIALIZABLE);
  }

  @Test
  void acceptsCorrectRunAndDetectsEachDamage(@TempDir Path directory) throws Exception {
    try (var server = new PostgresServer(directory)) {
      List<SqlEndpoint> endpoints = List.of(server.getEndpoint());
      new SaleLoader(new SaleLayout(3, 2000), 1_000_000, SaleOptions.Mix.SHOP).load(endpoints, 2);
      var sale = SaleWorkload.create(server.getEndpoint(), createOptions(SaleOptions.Mix.SHOP));
      long startSecond = EpochClock.getSeconds();
      try (var generator = LoadGenerator.start(endpoints, sale.clientGroups(), startSecond)) {
        for (long endSecond = startSecond + 1;
            !generator
                .summarize(startSecond, endSecond)
                .operationCounts()
                .containsKey("SHOP_REFUND");
            endSecond++) {
          assertThat(endSecond).isLessThan(startSecond + 60);
        }
      }

      assertThat(sale.check(endpoints).violations()).isEmpty();
      Map<String, Violation> damages =
          Map.of(
              "DELETE FROM shop_orders" + NEWEST_ORDER,
              Violation.ORDER_MISMATCH,
              "UPDATE counters SET total = total + 1 WHERE name = 'shop_orders'",
              Violation.ORDER_MISMATCH,
              "UPDATE shop_orders SET earlier_order_count = earlier_order_count - 1" + NEWEST_ORDER,
              Violation.INCONSISTENT_READ,
              "UPDATE shop_orders SET refund_count = 0",
              Violation.LOST_UPDATE,
              "UPDATE shop_orders SET refund_count = 1" + NEWEST_ORDER,
              Violation.REPEATED_WRITE);
      for (var damage : damages.entrySet()) {
        assertThat(
                SaleCheckerTest.checkAfter(server, sale.histories(), damage.getKey()).violations())
            .as(damage.getKey())
            .containsOnlyKeys(damage.getValue());
      }
    }
  }
}
