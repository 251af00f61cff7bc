package io.turnstile.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Mutation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Logs that are small on disk and were large in apply, replayed in the smallest supported heap. */
final class ApplyMemoryTest {
  private static final int SHARD_COUNT = 16;
  private static final Cursor INITIAL_CURSOR = Cursor.createInitial(new UUID(1, 2));

  @TempDir Path directory;

  /** Applies the log in the directory {@code arguments[0]}. */
  static final class Replay {
    private Replay() {}

    public static void main(String[] arguments) {
      try (var node = new StoreFixture(Path.of(arguments[0]), StoreTuning.DEFAULT)) {
        node.changeLog.confirmCommitted(node.changeLog.getState().last());
        node.store.createShards(SHARD_COUNT, INITIAL_CURSOR).join();
        assertThat(node.store.open(SHARD_COUNT, false, node.lostShards::put).join()).isEmpty();
        node.store.waitUntilApplied(new LogPosition(Long.parseLong(arguments[1]))).join();
      }
    }
  }

  @Test
  void appliesOneRecordWithManyRangeDeletions() throws Exception {
    replayInSmallHeap(
        1, _ -> IntStream.range(1, 700_000).mapToObj(ApplyMemoryTest::deleteRelation).toList());
  }

  @Test
  void appliesABacklogOfCompressibleRows() throws Exception {
    replayInSmallHeap(
        300,
        index ->
            List.of(
                new Mutation(
                    Mutation.Kind.PUT, ModelHistory.createKey(1, index % 4), new byte[1 << 20])));
  }

  /** The digests are those that earlier releases have stored for the same log. */
  @Test
  void rangeDeletionsBetweenPutsKeepTheirOrderAndDigests() {
    var history = new ModelHistory(1);
    var random = new Random(1);
    try (var node = StoreFixture.createSource(directory, history, StoreTuning.DEFAULT)) {
      List<Mutation> allMutations = new ArrayList<>();
      for (int commitIndex = 0; commitIndex < 10; commitIndex++) {
        List<Mutation> mutations = new ArrayList<>();
        for (int i = 0; i < 1000; i++) {
          int relationId = 1 + random.nextInt(600);
          mutations.add(
              random.nextBoolean()
                  ? deleteRelation(relationId)
                  : new Mutation(
                      Mutation.Kind.PUT,
                      ModelHistory.createKey(relationId, random.nextInt(8)),
                      new byte[] {(byte) i}));
        }
        allMutations.addAll(mutations);
        history.addCommit(mutations);
        node.checkContents(history);
      }
      Cursor start = history.getEndCursor();
      Batch barrier = Batch.create(1, start, List.of(new LogRecord.Barrier(1, false)));
      var _ = node.changeLog.append(barrier);

      int shardCount = StoreFixture.SHARD_COUNT;
      List<Long> expectedDigests = new ArrayList<>();
      for (int shardIndex : IntStream.range(0, shardCount).toArray()) {
        List<Mutation> shardMutations =
            allMutations.stream()
                .filter(
                    mutation ->
                        mutation.kind() == Mutation.Kind.DELETE_RANGE
                            || KeyLayout.getShardIndex(
                                    mutation.key(), 0, mutation.key().length, shardCount)
                                == shardIndex)
                .toList();
        expectedDigests.add(
            new ShardState(shardIndex, shardCount, start, 0)
                .advance(shardMutations, start)
                .digest());
      }
      assertThat(node.getDigests(barrier.getEndCursor().position()).shardDigests())
          .isEqualTo(expectedDigests);
    }
  }

  private static Mutation deleteRelation(int relationId) {
    KeyRange range = KeyRange.ofPrefix(ModelHistory.createKey(relationId));
    return new Mutation(Mutation.Kind.DELETE_RANGE, range.start(), range.end());
  }

  private void replayInSmallHeap(int commitCount, IntFunction<List<Mutation>> createMutations)
      throws Exception {
    try (var node = new StoreFixture(directory, StoreTuning.DEFAULT)) {
      Cursor cursor = INITIAL_CURSOR;
      node.changeLog.reset(cursor);
      for (int i = 0; i < commitCount; i++) {
        var commit =
            new LogRecord.Commit(new LogKey(i, 1, LogPosition.ZERO), createMutations.apply(i));
        Batch batch = Batch.create(1, cursor, List.of(commit));
        var _ = node.changeLog.append(batch);
        cursor = batch.getEndCursor();
      }
      node.changeLog.sync();
    }
    Path outputFile = directory.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-XX:+ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Replay.class.getName(),
                directory.toString(),
                String.valueOf(commitCount))
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      assertThat(process.waitFor(5, TimeUnit.MINUTES)).as("the replay has ended").isTrue();
      assertThat(process.exitValue()).as("output=%s", Files.readString(outputFile)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }
}
