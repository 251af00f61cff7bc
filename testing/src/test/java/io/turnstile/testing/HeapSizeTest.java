package io.turnstile.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

final class HeapSizeTest {
  private record Holder(Object value) {}

  @Test
  void followsCollectionsRecordsAndLambdasAndCountsEachObjectOnce() {
    long[] values = new long[1000];
    IntSupplier lambda = () -> values.length;
    var holder = new Holder(Map.of(1, lambda).values().iterator());
    List<Object> root = new ArrayList<>(List.of(holder, holder));
    root.add(root);
    assertThat(HeapSize.measureReachableBytes(root)).isBetween(8000L, 8500L);
    assertThat(HeapSize.measureReachableBytes(root, Holder.class)).isLessThan(100);
  }
}
