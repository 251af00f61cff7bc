package io.turnstile.transaction.dispute;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BinaryWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class KeyRangeSetTest {
  private final Random random = new Random(1);

  @Test
  void agreesWithAListOfRanges() {
    for (int round = 0; round < 500; round++) {
      List<KeyRange> ranges = Stream.generate(this::createRange).limit(random.nextInt(6)).toList();
      KeyRangeSet set = KeyRangeSet.of(ranges);
      KeyRange scanned = createRange();
      List<KeyRange> parts = set.intersect(scanned);
      for (byte value = 0; value < 32; value++) {
        byte[] key = {value};
        boolean isExpected = ranges.stream().anyMatch(range -> range.contains(key));
        assertThat(set.contains(key)).isEqualTo(isExpected);
        assertThat(parts.stream().anyMatch(part -> part.contains(key)))
            .isEqualTo(isExpected && scanned.contains(key));
      }
    }
  }

  @Test
  void coarseSetKeepsEveryKeyAndCoversNoOtherRelation() {
    List<byte[]> keys = new ArrayList<>();
    for (int i = 0; i < 20_000; i++) {
      keys.add(createKey(i % 2 == 0 ? 20 : 22, random.nextLong()));
    }

    KeyRangeSet coarse = KeyRangeSet.ofKeys(keys).coarsen();

    assertThat(coarse.getRanges()).hasSize(KeyRangeSet.MAX_COARSE_RANGE_COUNT);
    assertThat(keys).allMatch(coarse::contains);
    assertThat(coarse.intersect(KeyRange.ofPrefix(KeyLayout.startKey(21).toByteArray()))).isEmpty();
  }

  @Test
  void coarseSetHasShortBoundsAroundALongKey() {
    byte[] key = new byte[8000];
    Arrays.fill(key, 1, key.length, (byte) 0xFF);
    key[0] = 0x15;

    KeyRangeSet coarse = KeyRangeSet.ofKeys(List.of(key)).coarsen();

    assertThat(coarse.contains(key)).isTrue();
    assertThat(coarse.getRanges().getFirst().start()).hasSize(256);
    assertThat(coarse.getRanges().getFirst().end()).containsExactly(0x16);
  }

  private KeyRange createRange() {
    return new KeyRange(
        new byte[] {(byte) random.nextInt(32)}, new byte[] {(byte) random.nextInt(32)});
  }

  private static byte[] createKey(long relationId, long id) {
    BinaryWriter key = KeyLayout.startKey(relationId);
    KeyLayout.writeInteger(key, id);
    return key.toByteArray();
  }
}
