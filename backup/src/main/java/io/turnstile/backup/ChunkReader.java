package io.turnstile.backup;

import io.turnstile.changefeed.decoding.ChangeDecoder;
import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.MalformedDataException;
import java.util.HashMap;
import java.util.Map;

/**
 * Reads the batches of a large transaction's chunks again. An archive has no index, so each read
 * scans a segment, and keeps the batches that follow. Not thread-safe.
 */
final class ChunkReader implements ChangeDecoder.BatchSource {
  private static final int MAX_CACHED_BYTES = 16 << 20;

  private final LogArchive archive;
  private final Map<Cursor, Batch> batchesByStart = new HashMap<>();
  private long cachedBytes;

  ChunkReader(LogArchive archive) {
    this.archive = archive;
  }

  @Override
  public Batch readBatchAfter(Cursor cursor) {
    if (!batchesByStart.containsKey(cursor)) {
      batchesByStart.clear();
      cachedBytes = 0;
      archive.visitBatches(cursor.position().plus(1), LogPosition.MAX, this::cacheBatch);
    }
    Batch batch = batchesByStart.get(cursor);
    if (batch == null) {
      throw new MalformedDataException(
          "the batch after position=" + cursor.position() + " was purged during the dump");
    }
    return batch;
  }

  private boolean cacheBatch(Batch batch) {
    batchesByStart.put(batch.getPreviousCursor(), batch);
    cachedBytes += batch.getBytes().length;
    return cachedBytes < MAX_CACHED_BYTES;
  }
}
