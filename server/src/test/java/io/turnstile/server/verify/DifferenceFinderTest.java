package io.turnstile.server.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.server.verify.DifferenceFinder.Difference;
import io.turnstile.server.verify.DifferenceFinder.Version;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DifferenceFinderTest {
  private static final byte KEY_TAG = 0x18;

  private final ExecutorService executor = Executors.newSingleThreadExecutor();

  @AfterEach
  void closeExecutor() {
    executor.close();
  }

  @Test
  void findsChangedMissingAndExtraKeysWithinTwoScans() {
    int keyCount = 600_000;
    GeneratedReplica first = createReplica(1, keyCount, index -> index == 400_000, _ -> false);
    GeneratedReplica copy = createReplica(2, keyCount, index -> index == 400_000, _ -> false);
    GeneratedReplica other =
        createReplica(3, keyCount, index -> index == 0, index -> index == keyCount - 1);

    List<Difference> differences = findAll(createFinder(first, copy, other));

    assertThat(differences)
        .extracting(difference -> decodeIndex(difference.key(), keyCount))
        .containsExactly(0, 400_000, keyCount - 1);
    assertThat(differences.get(1).versions())
        .extracting(Version::nodeIds)
        .containsExactly(List.of(1, 2), List.of(3));
    assertThat(differences.get(1).versions().getFirst().valueHash()).isEmpty();
    assertThat(first.getReadEntryCount()).isLessThan(2 * keyCount + 30_000);
    assertThat(copy.getReadEntryCount()).isZero();
  }

  @Test
  void returnsMillionsOfDifferencesInBoundedPagesAndScans() {
    int keyCount = 3_000_000;
    GeneratedReplica right = createReplica(1, keyCount, _ -> false, _ -> false);
    GeneratedReplica wrong = createReplica(2, keyCount, index -> index % 2 == 0, _ -> true);
    DifferenceFinder finder = createFinder(right, wrong);

    long differenceCount = 0;
    while (finder.hasNextPage()) {
      List<Difference> page = finder.findNextPage().join();
      assertThat(page.size()).isLessThanOrEqualTo(DifferenceFinder.PAGE_KEY_COUNT + 2048);
      differenceCount += page.size();
    }

    assertThat(differenceCount).isEqualTo(keyCount);
    assertThat(right.getReadEntryCount()).isLessThanOrEqualTo(5L * keyCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void continuesWithAnEqualNodeAfterAFailure(int callCount) {
    GeneratedReplica failing = createReplica(1, 5000, _ -> false, _ -> false);
    failing.failAfterCalls(callCount);
    DifferenceFinder finder =
        createFinder(
            failing,
            createReplica(2, 5000, _ -> false, _ -> false),
            createReplica(3, 5000, index -> index == 77, _ -> false));

    assertThat(findAll(finder)).hasSize(1);
    assertThat(finder.getUncomparedNodeIds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void reportsANodeThatFailsWithoutAnEqualOne(int callCount) {
    GeneratedReplica failing = createReplica(1, 5000, _ -> false, index -> index == 5);
    failing.failAfterCalls(callCount);
    DifferenceFinder finder =
        createFinder(
            failing,
            createReplica(2, 5000, index -> index == 4000, _ -> false),
            createReplica(3, 5000, index -> index == 4001, _ -> false));

    assertThat(findAll(finder))
        .extracting(difference -> decodeIndex(difference.key(), 5000))
        .containsExactly(4000, 4001);
    assertThat(finder.getUncomparedNodeIds()).containsExactly(1);
  }

  private DifferenceFinder createFinder(GeneratedReplica... replicas) {
    return new DifferenceFinder(List.of(replicas), executor);
  }

  private static List<Difference> findAll(DifferenceFinder finder) {
    List<Difference> differences = new ArrayList<>();
    while (finder.hasNextPage()) {
      differences.addAll(finder.findNextPage().join());
    }
    return differences;
  }

  private static GeneratedReplica createReplica(
      int nodeId, int keyCount, IntPredicate isMissing, IntPredicate isChanged) {
    return new GeneratedReplica(
        nodeId,
        range ->
            IntStream.range(
                    decodeIndex(range.start(), keyCount), decodeIndex(range.end(), keyCount))
                .filter(isMissing.negate())
                .mapToObj(
                    index ->
                        Map.entry(
                            ByteBuffer.allocate(5).put(KEY_TAG).putInt(index).array(),
                            new byte[] {(byte) (isChanged.test(index) ? 1 : 0)}))
                .iterator());
  }

  /** {@code key} is a generated key, or a bound of all keys. */
  private static int decodeIndex(byte[] key, int keyCount) {
    if (key[0] == KEY_TAG) {
      return ByteBuffer.wrap(key).getInt(1);
    }
    return key[0] == 1 ? 0 : keyCount;
  }
}
