package io.turnstile.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.BinaryWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class KeyLayoutTest {
  record Components(byte[] first, long second) {
    static Components create(SplittableRandom random) {
      byte[] first = new byte[random.nextInt(4)];
      for (int i = 0; i < first.length; i++) {
        first[i] = (byte) random.nextInt(-2, 2);
      }
      return new Components(first, random.nextLong() >> random.nextInt(64));
    }

    byte[] encodePrefix() {
      BinaryWriter key = KeyLayout.startKey(7);
      KeyLayout.writeBytes(key, first);
      return key.toByteArray();
    }

    byte[] encode() {
      BinaryWriter key = KeyLayout.startKey(7);
      KeyLayout.writeBytes(key, first);
      KeyLayout.writeInteger(key, second);
      return key.toByteArray();
    }
  }

  @Test
  void preservesOrderPrefixesAndPartitions() {
    var random = new SplittableRandom(1);
    Comparator<Components> order =
        Comparator.comparing(Components::first, Arrays::compareUnsigned)
            .thenComparingLong(Components::second);
    for (int i = 0; i < 50_000; i++) {
      Components left = Components.create(random);
      Components right = Components.create(random);
      boolean hasSamePrefix = Arrays.equals(left.first, right.first);
      assertThat(Integer.signum(Arrays.compareUnsigned(left.encode(), right.encode())))
          .isEqualTo(Integer.signum(order.compare(left, right)));
      assertThat(KeyRange.ofPrefix(left.encodePrefix()).contains(right.encode()))
          .isEqualTo(hasSamePrefix);
      assertThat(
              KeyLayout.hashPartition(left.encodePrefix())
                  == KeyLayout.hashPartition(right.encode()))
          .isEqualTo(hasSamePrefix);
      assertThat(KeyLayout.readInteger(left.encode(), left.encodePrefix().length))
          .isEqualTo(left.second);
    }
  }
}
