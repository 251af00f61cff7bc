package io.turnstile.workload.sale;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Fixes the definition of the mix {@code shop}. */
final class ShopDataTest {
  private static final long LOGICAL_BYTES = 100_000_000;

  private final ShopData shop = ShopData.createForSize(LOGICAL_BYTES);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void purchaseReadsTenOrdersOnAverageAndFarMoreForTheBusiestCustomer() {
    long[] orderCounts = new long[(int) shop.getCustomerCount()];
    for (long index = 0; index < shop.loadedOrderCount(); index++) {
      orderCounts[(int) shop.chooseCustomerId(0, random)]++;
    }
    double meanReadCount =
        LongStream.generate(() -> orderCounts[(int) shop.chooseCustomerId(0, random)])
            .limit(100_000)
            .average()
            .orElseThrow();
    assertThat(meanReadCount).isBetween(9.7, 10.3);
    assertThat(orderCounts[0]).isGreaterThan(150);
  }

  @Test
  void purchaseStillReadsTenOrdersWhileTheTableGrowsFivefold() {
    Map<Long, Integer> orderCounts = new HashMap<>();
    for (long index = 0; index < shop.loadedOrderCount(); index++) {
      orderCounts.merge(shop.chooseCustomerId(0, random), 1, Integer::sum);
    }
    long windowSize = shop.loadedOrderCount() / 2;
    for (long firstIndex = 0; firstIndex < 8 * windowSize; firstIndex += windowSize) {
      double meanReadCount =
          LongStream.range(firstIndex, firstIndex + windowSize)
              .map(
                  index ->
                      orderCounts.merge(shop.chooseCustomerId(index, random), 1, Integer::sum) - 1)
              .average()
              .orElseThrow();
      assertThat(meanReadCount).as("from purchase %d", firstIndex).isBetween(9.3, 10.7);
    }
  }

  @Test
  void rowsAddUpToTheRequestedSize() {
    var buffer = new CopyBuffer();
    for (long index = 0; index < shop.loadedOrderCount() / 20; index++) {
      shop.addLoadedOrder(buffer, index, random);
    }
    for (long index = 0; index < shop.getCustomerCount() / 20; index++) {
      CustomerData.addCustomer(buffer, index, random);
    }
    assertThat(20.0 * buffer.getLogicalBytes() / LOGICAL_BYTES).isBetween(0.99, 1.01);
  }
}
