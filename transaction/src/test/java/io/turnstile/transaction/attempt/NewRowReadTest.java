package io.turnstile.transaction.attempt;

import static io.turnstile.transaction.TestKeys.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.transaction.snapshot.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class NewRowReadTest {
  private static final KeyRange TABLE_RANGE = Keys.getRelationRange(1);

  @Test
  void consecutiveRowsSplitARangeOnce() {
    List<byte[]> keys = IntStream.range(1, 200).mapToObj(id -> createKey(1, 7, id)).toList();

    assertThat(NewRowRead.listGaps(TABLE_RANGE, keys, true)).hasSize(2);
  }

  @Test
  void gapsHoldExactlyTheOtherIntegerKeys() {
    List<byte[]> keys = new ArrayList<>();
    for (int first = -2; first <= 2; first++) {
      for (int second = -260; second <= 260; second++) {
        keys.add(createKey(1, first, second));
      }
    }
    checkGapsOfRandomSubsets(keys, 10);
  }

  @Test
  void gapsHoldExactlyTheOtherByteStringKeys() {
    byte[] alphabet = {0, 1, 2, (byte) 0xFE, (byte) 0xFF};
    List<byte[]> keys = new ArrayList<>(List.of(createByteStringKey()));
    for (byte first : alphabet) {
      keys.add(createByteStringKey(first));
      for (byte second : alphabet) {
        keys.add(createByteStringKey(first, second));
      }
    }
    keys.sort(Arrays::compareUnsigned);
    checkGapsOfRandomSubsets(keys, 200);
  }

  private static void checkGapsOfRandomSubsets(List<byte[]> sortedKeys, int subsetCount) {
    var random = new Random(1);
    for (int i = 0; i < subsetCount; i++) {
      double probability = random.nextDouble();
      List<byte[]> cutKeys = new ArrayList<>();
      List<byte[]> otherKeys = new ArrayList<>();
      sortedKeys.forEach(key -> (random.nextDouble() < probability ? cutKeys : otherKeys).add(key));

      List<KeyRange> gaps = NewRowRead.listGaps(TABLE_RANGE, cutKeys, true);

      assertThat(
              sortedKeys.stream().filter(key -> gaps.stream().anyMatch(gap -> gap.contains(key))))
          .isEqualTo(otherKeys);
    }
  }

  private static byte[] createByteStringKey(byte... value) {
    BinaryWriter key = KeyLayout.startKey(1);
    KeyLayout.writeBytes(key, value);
    return key.toByteArray();
  }
}
