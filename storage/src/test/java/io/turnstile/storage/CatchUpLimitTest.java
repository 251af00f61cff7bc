package io.turnstile.storage;

import static io.turnstile.storage.StoreFixture.SHARD_COUNT;
import static io.turnstile.storage.StoreFixture.getResult;
import static io.turnstile.storage.StoreFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A joiner has the whole log, and one shard whose cursor is at the catch-up limit. */
final class CatchUpLimitTest {
  private final ModelHistory history = new ModelHistory(42);
  private StoreFixture source;
  private StoreFixture joiner;
  private List<Store.Checkpoint> checkpoints;

  @BeforeEach
  void installFirstShard(@TempDir Path directory) {
    history.addRandomBatches(10);
    source = StoreFixture.createSource(directory.resolve("source"), history, StoreTuning.DEFAULT);
    LogPosition limit = history.getEndCursor().position();
    checkpoints =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(index -> source.createCheckpoint(index, limit))
            .toList();
    history.addRandomBatches(50);
    joiner = StoreFixture.createJoiner(directory.resolve("joiner"), history.getInitialCursor());
    joiner.appendBatches(history);
    joiner.store.setCatchUpLimit(Optional.of(limit));
    joiner.installShard(0, checkpoints.getFirst());
  }

  @AfterEach
  void closeStores() {
    joiner.close();
    source.close();
  }

  @Test
  void pausesShardsUntilAllAreOpen() {
    for (int index = 1; index < SHARD_COUNT; index++) {
      assertThat(getFirstCursor()).isEqualTo(checkpoints.getFirst().cursor());
      joiner.installShard(index, checkpoints.get(index));
    }
    joiner.checkContents(history);
  }

  @Test
  void resumesWithoutLimit() {
    joiner.store.setCatchUpLimit(Optional.empty());
    waitUntil(() -> getFirstCursor().equals(history.getEndCursor()));
  }

  @Test
  void resumesForCallerThatWaitsForShard() {
    var _ = getResult(joiner.store.getShardDigest(0, history.getEndCursor()));
    assertThat(getFirstCursor()).isEqualTo(history.getEndCursor());
  }

  private Cursor getFirstCursor() {
    return joiner.store.getShardDigests().firstEntry().getValue().cursor();
  }
}
