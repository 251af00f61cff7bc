package io.turnstile.workload.sale;

import io.turnstile.workload.WorkloadException;
import io.turnstile.workload.load.Isolation;
import java.time.Duration;
import java.util.Optional;

/**
 * The shape of the load.
 *
 * @param ratePerSecond writes, or reads in a read-only mix; zero runs a closed loop
 * @param clientCount the connections for that rate; slow writes and the sale's reads add their own
 * @param slowPerThousand the share of slow writes in an open-loop {@link Mix#SALE}
 * @param maxStaleness the readers' {@code turnstile.max_staleness}; empty for strict reads
 */
public record SaleOptions(
    Mix mix,
    double ratePerSecond,
    int clientCount,
    int slowPerThousand,
    Optional<Duration> maxStaleness,
    Isolation isolation) {
  public static final int DEFAULT_SLOW_PER_THOUSAND = 30;

  /** The transactions to run. */
  public enum Mix {
    SALE,
    SHOP,
    SHOP_COVERED,
    INTERACTIVE,
    RANDOM_UPDATE,
    HOT_EVENT,
    HOT_COUNTER,
    HOT_READ_UPDATE,
    HOT_LOCK_UPDATE,
    SEAT_MAP,
    POINT_READ
  }

  public SaleOptions {
    if (!(ratePerSecond >= 0) || clientCount < 1 || slowPerThousand < 0 || slowPerThousand > 999) {
      throw new WorkloadException(
          "expected rate=%s >= 0, clientCount=%d >= 1 and 0 <= slowPerThousand=%d <= 999"
              .formatted(ratePerSecond, clientCount, slowPerThousand));
    }
  }

  /** Returns the default sale at an open-loop rate. */
  public static SaleOptions createSale(double ratePerSecond, int clientCount) {
    return new SaleOptions(
        Mix.SALE,
        ratePerSecond,
        clientCount,
        DEFAULT_SLOW_PER_THOUSAND,
        Optional.empty(),
        Isolation.SERIALIZABLE);
  }
}
