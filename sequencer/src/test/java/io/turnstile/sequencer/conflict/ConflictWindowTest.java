package io.turnstile.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sequencer.protocol.EncodedWrites;
import io.turnstile.sequencer.protocol.KeyHashes;
import io.turnstile.sequencer.protocol.ReadFootprint;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ConflictWindowTest {
  /** Long keys exercise truncation and make the key ring, not the write ring, evict. */
  @ParameterizedTest(name = "maxPaddingBytes={0}")
  @ValueSource(ints = {1, 100, 400})
  void matchesALinearSearchOfAllWrites(int maxPaddingBytes) {
    var random = new Random(maxPaddingBytes);
    var window = new ConflictWindow(64, 0);
    List<byte[]> keys = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      BinaryWriter key = KeyLayout.startKey(random.nextInt(2));
      KeyLayout.writeInteger(key, random.nextInt(3));
      KeyLayout.writeBytes(
          key, "x".repeat(random.nextInt(maxPaddingBytes)).getBytes(StandardCharsets.UTF_8));
      KeyLayout.writeInteger(key, i);
      keys.add(key.toByteArray());
    }
    keys.sort(Arrays::compareUnsigned);
    var watchedRange = new KeyRange(keys.get(0), keys.get(1));
    ConflictWindow.Watch watch =
        window.addWatch(new ReadFootprint(0, new KeyHashes(new long[0]), List.of(watchedRange)), 0);
    List<byte[]> writtenKeys = new ArrayList<>();
    int coveredCount = 0;
    for (int position = 1; position < 5000; position++) {
      byte[] written = keys.get(random.nextInt(keys.size()));
      writtenKeys.add(written);
      window.addWrites(
          position, EncodedWrites.of(List.of(new Mutation(Mutation.Kind.PUT, written, written))));
      if (position % 200 == 0) {
        assertThat(window.updateWatch(watch))
            .isGreaterThanOrEqualTo(findLastWrite(writtenKeys, watchedRange::contains));
      }
      int snapshot = Math.max(0, position - random.nextInt(20));
      if (!window.coversSnapshot(snapshot)) {
        continue;
      }
      coveredCount++;
      int start = random.nextInt(keys.size() - 4);
      var range = new KeyRange(keys.get(start), keys.get(start + random.nextInt(1, 4)));
      byte[] point = keys.get(random.nextInt(keys.size()));
      var lastConflict = new AtomicLong(snapshot);
      window.findConflicts(
          new ReadFootprint(snapshot, KeyHashes.ofKeys(List.of(point)), List.of(range)),
          (_, conflict, _) -> lastConflict.accumulateAndGet(conflict, Math::max));
      long expected =
          Math.max(
              snapshot,
              findLastWrite(writtenKeys, key -> range.contains(key) || Arrays.equals(key, point)));
      boolean hasTruncatedKeys = maxPaddingBytes > 200;
      assertThat(lastConflict.get()).isBetween(expected, hasTruncatedKeys ? position : expected);
    }
    assertThat(coveredCount).isGreaterThan(1000);
  }

  private static long findLastWrite(List<byte[]> writtenKeys, Predicate<byte[]> isRead) {
    int position = writtenKeys.size();
    while (position > 0 && !isRead.test(writtenKeys.get(position - 1))) {
      position--;
    }
    return position;
  }

  /** One walk for each range would be 40 billion comparisons, which take many minutes. */
  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void reportsEachWriteOnceForManyRangesOfOnePartition() {
    int count = 200_000;
    var window = new ConflictWindow(1 << 19, 0);
    List<KeyRange> ranges = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      byte[] key = createKey(2L * i + 1, 0);
      window.addWrites(i + 1, EncodedWrites.of(List.of(new Mutation(Mutation.Kind.PUT, key, key))));
      ranges.add(KeyRange.ofPrefix(createKey(2L * i, 0)));
    }
    ranges.add(new KeyRange(createKey(10, 0), createKey(14, 0)));
    ranges.add(new KeyRange(createKey(12, 0), createKey(16, 0)));

    List<Long> positions = new ArrayList<>();
    window.findConflicts(
        new ReadFootprint(0, KeyHashes.NONE, ranges), (_, position, _) -> positions.add(position));

    assertThat(positions).containsExactlyInAnyOrder(6L, 7L, 8L);
  }

  @ParameterizedTest(name = "paddingBytes={0}")
  @ValueSource(ints = {0, 250, 400})
  void missesNoWriteInAnyOfSeveralRanges(int paddingBytes) {
    var random = new Random(paddingBytes);
    for (int round = 0; round < 2000; round++) {
      List<KeyRange> ranges = new ArrayList<>();
      for (int i = 0; i < 5; i++) {
        int start = random.nextInt(60);
        ranges.add(
            new KeyRange(
                createKey(start, paddingBytes),
                createKey(start + random.nextInt(8), paddingBytes)));
      }
      byte[] key = createKey(random.nextInt(60), paddingBytes);
      var window = new ConflictWindow(64, 0);
      window.addWrites(1, EncodedWrites.of(List.of(new Mutation(Mutation.Kind.PUT, key, key))));

      List<Long> positions = new ArrayList<>();
      window.findConflicts(
          new ReadFootprint(0, KeyHashes.NONE, ranges),
          (_, position, _) -> positions.add(position));

      int expectedCount = ranges.stream().anyMatch(range -> range.contains(key)) ? 1 : 0;
      assertThat(positions).hasSizeBetween(expectedCount, paddingBytes == 0 ? expectedCount : 1);
    }
  }

  /** All keys are in one partition. Groups of ten share the padding and what precedes it. */
  private static byte[] createKey(long index, int paddingBytes) {
    BinaryWriter key = KeyLayout.startKey(1);
    KeyLayout.writeInteger(key, 1);
    KeyLayout.writeInteger(key, index / 10);
    KeyLayout.writeBytes(key, "x".repeat(paddingBytes).getBytes(StandardCharsets.UTF_8));
    KeyLayout.writeInteger(key, index);
    return key.toByteArray();
  }
}
