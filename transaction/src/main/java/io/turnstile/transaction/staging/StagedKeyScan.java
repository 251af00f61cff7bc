package io.turnstile.transaction.staging;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.sequencer.protocol.KeyHashes;
import io.turnstile.sequencer.protocol.StagedWrites;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.snapshot.Snapshot;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads the hashes of the keys that stages write, in bounded batches. Not thread-safe. */
public final class StagedKeyScan {
  /** Bounds one step of the sequencer. */
  private static final int MAX_BATCH_KEY_COUNT = 32_768;

  /** Bounds one task of a worker. */
  private static final int MAX_BATCH_READ_BYTES = 8 << 20;

  private final Deque<Stage> remainingStages;

  /** The stored key at which the first remaining stage continues, or null for its start. */
  private byte @Nullable [] nextEntryKey;

  public StagedKeyScan(List<Stage> stages) {
    remainingStages = new ArrayDeque<>(stages);
  }

  public boolean isFinished() {
    return remainingStages.isEmpty();
  }

  /** Blocks on the disk. {@code snapshot} must include every flush of the stages. */
  public StagedWrites readBatch(Snapshot snapshot) {
    return new StagedWrites(
        new KeyHashes(readHashes(snapshot)), List.of(), StagedKeySummary.DIRECTORY_HASH);
  }

  private long[] readHashes(Snapshot snapshot) {
    LongStream.Builder hashes = LongStream.builder();
    int keyCount = 0;
    long readBytes = 0;
    while (!isFinished()) {
      Stage stage = remainingStages.getFirst();
      KeyRange stageRange = Keys.getRelationRange(stage.stageId());
      KeyRange range =
          nextEntryKey == null ? stageRange : new KeyRange(nextEntryKey, stageRange.end());
      try (KeyValueIterator entries = snapshot.getStoredView().scan(range, false)) {
        while (entries.advance()) {
          byte[] entryKey = entries.getKey();
          hashes.add(KeyHashes.hashKey(Keys.replaceRelationId(entryKey, stage.relationId())));
          readBytes += entryKey.length + entries.getValue().length;
          if (++keyCount == MAX_BATCH_KEY_COUNT || readBytes >= MAX_BATCH_READ_BYTES) {
            nextEntryKey = KeyLayout.getSuccessor(entryKey);
            return hashes.build().toArray();
          }
        }
      }
      remainingStages.removeFirst();
      nextEntryKey = null;
    }
    return hashes.build().toArray();
  }
}
