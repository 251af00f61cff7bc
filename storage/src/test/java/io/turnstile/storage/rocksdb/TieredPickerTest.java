package io.turnstile.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.storage.rocksdb.TieredPicker.Plan;
import io.turnstile.storage.rocksdb.TieredPicker.TableFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Plans over a last level of 1,000 files, each with 10 keys and 1,000 bytes. */
final class TieredPickerTest {
  private static final int LAST_LEVEL = 11;

  private final List<List<TableFile>> levels =
      IntStream.rangeClosed(0, LAST_LEVEL)
          .<List<TableFile>>mapToObj(_ -> new ArrayList<>())
          .toList();

  TieredPickerTest() {
    addFiles(LAST_LEVEL, 0, 1000, 10, 1000);
  }

  @Test
  void mergesAllRunsIntoTheDeepestLevelOnceTheyHaveReachedLevel1() {
    for (int level = 1; level <= 6; level++) {
      addFiles(level, 0, 1, 10_000, 1 << (2 * level + 3));
    }
    Plan plan = pickPlan(0);
    assertThat(plan.fileNames()).hasSize(6);
    assertThat(plan.outputLevel()).isEqualTo(LAST_LEVEL - 1);
  }

  @Test
  void continuesTheSweepAtItsKeyAndStartsAgainAtTheEnd() {
    addFiles(10, 0, 100, 100, 1500);
    Plan plan = pickPlan(4999);
    assertThat(plan.fileNames()).startsWith("10/5000");
    assertThat(plan.sweepKey()).isEqualTo(encodeKey(6599));
    assertThat(pickPlan(9999).fileNames()).startsWith("10/0");
  }

  @Test
  void skipsAFileThatSpansAStaticRangeAndMergesSuchRemainders() {
    addFiles(10, 0, 1, 8000, 1000);
    addFiles(8, 8000, 20, 100, 7000);
    assertThat(pickPlan(0).fileNames()).startsWith("8/8000").doesNotContain("10/0", "11/0");

    addFiles(9, 0, 1, 8000, 1000);
    assertThat(pickPlan(0).fileNames()).containsExactly("9/0", "10/0");
  }

  private Plan pickPlan(int sweepKey) {
    return new TieredPicker(levels, encodeKey(sweepKey)).pickPlan(6).orElseThrow();
  }

  private void addFiles(int level, int firstKey, int fileCount, int keysPerFile, long sizeBytes) {
    for (int key = firstKey; key < firstKey + fileCount * keysPerFile; key += keysPerFile) {
      levels
          .get(level)
          .add(
              new TableFile(
                  level + "/" + key, encodeKey(key), encodeKey(key + keysPerFile - 1), sizeBytes));
    }
  }

  private static byte[] encodeKey(int key) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(key).array();
  }
}
