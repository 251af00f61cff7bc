package io.turnstile.sql.ddl;

import io.turnstile.log.KeyRange;
import io.turnstile.sequencer.protocol.CommitBytes;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.encoding.IndexCodec;
import io.turnstile.sql.encoding.IndexCodec.Entry;
import io.turnstile.sql.encoding.RowCodec;
import io.turnstile.sql.executor.BoundIndex;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.planner.TablePlanner;
import io.turnstile.sql.sort.EntrySorter;
import io.turnstile.sql.sort.TemporaryFiles;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.Transaction;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fills a declared index: read-only transactions scan the table in parallel, the entries are
 * sorted, and small transactions write them in key order. See journal/sorted-index-build.md.
 *
 * <p>Every scan follows the declaration, since which writers maintain the index and record each
 * entry that they remove or change in its deletion log. A scanned entry without such a record is
 * therefore that of a current row, and one with a record is the writers' responsibility. So any
 * number of builds can run at once, and any can begin at another's {@link #getCompleteKey}.
 */
final class IndexBuild {
  private static final int SCAN_ROW_COUNT = 32_768;
  private static final int SCAN_BYTES = 32 << 20;
  private static final int CHUNK_ENTRY_COUNT = 4096;
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int MAX_CONCURRENT_CHUNK_COUNT = 4;

  /** The write of the entries from {@code firstKey} to the first key of the next chunk. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Chunk(byte[] firstKey, CompletableFuture<Void> write) {}

  private final SchemaSteps steps;
  private final Declaration declaration;
  private final PendingIndex change;
  private final TemporaryFiles temporaryFiles;
  private final ScanThrottle throttle = new ScanThrottle(ParallelScan.getBackgroundThreadCount());
  private final BatchSize chunkSize = new BatchSize(4 * CHUNK_ENTRY_COUNT);

  /** The entries below it are committed. Only the thread of {@link #writeEntries} changes it. */
  private volatile byte[] completeKey = new byte[0];

  IndexBuild(SchemaSteps steps, Declaration declaration, TemporaryFiles temporaryFiles) {
    this.steps = steps;
    this.declaration = declaration;
    this.temporaryFiles = temporaryFiles;
    change = (PendingIndex) declaration.change();
  }

  long getRelationId() {
    return change.relationId();
  }

  /** Any thread may call this, after the begin of the transaction that stores the result. */
  byte[] getCompleteKey() {
    steps.requireSameHistory();
    return completeKey;
  }

  /** Writes all entries that no earlier build has reported in its {@link BuildProgress}. */
  void writeEntries(int threadCount) {
    byte[] firstKey =
        steps.runStep(
            editor ->
                BuildProgress.read(editor.getTransaction(), change.relationId())
                    .map(BuildProgress::nextKey)
                    .orElse(completeKey));
    try (var sorter =
        new EntrySorter(steps.getContext().getMemoryPool(), temporaryFiles, threadCount)) {
      new ParallelScan(
              steps,
              threadCount,
              range ->
                  throttle.runBatch(
                      () -> steps.runStep(editor -> scanRows(editor, range, firstKey, sorter))))
          .scanRange(declaration.primaryIndex().getKeyRange());
      try (ExecutorService executor = ParallelScan.createExecutor(threadCount + 1)) {
        writeChunks(
            sorter.sortEntries(executor, steps::checkInterruption),
            executor,
            Math.min(throttle.limitThreadCount(threadCount) + 1, MAX_CONCURRENT_CHUNK_COUNT));
      }
    }
  }

  /** Adds the entries from {@code firstKey} on of one batch, and returns the next row's key. */
  private byte[] scanRows(
      SchemaEditor editor, KeyRange range, byte[] firstKey, EntrySorter sorter) {
    throttle.recordPosition(editor.getTransaction().getSnapshotPosition(), System.nanoTime());
    TableDefinition table = declaration.getTable(editor);
    IndexDefinition definition = change.findIndex(table).orElseThrow();
    var planner = new TablePlanner(editor.getCatalog());
    BoundIndex index = planner.bindIndex(table, definition.toBuilt());
    var codec = new RowCodec(table);
    boolean[] isNeeded = selectUsedColumns(table, definition);
    @Nullable Object[] row = new Object[isNeeded.length];
    long sizeBytes = 0;
    try (Frame frame = editor.createFrame(planner);
        EntrySorter.Writer output = sorter.openWriter();
        KeyValueIterator rows = editor.getTransaction().scan(range, false)) {
      for (int rowCount = 0; rows.advance(); rowCount++) {
        if (rowCount == SCAN_ROW_COUNT || sizeBytes > SCAN_BYTES) {
          return rows.getKey();
        }
        if (rowCount % 64 == 0) {
          steps.checkInterruption();
        }
        sizeBytes += rows.getValue().length;
        codec.decodeRow(rows.getKey(), rows.getValue(), isNeeded, row, 0);
        Entry entry = index.encodeEntry(frame, row);
        if (entry != null && Arrays.compareUnsigned(entry.key(), firstKey) >= 0) {
          output.addEntry(entry);
        }
      }
    }
    return range.end();
  }

  private static boolean[] selectUsedColumns(TableDefinition table, IndexDefinition index) {
    boolean[] isUsed = new boolean[table.columns().size()];
    for (int i = 0; i < isUsed.length; i++) {
      isUsed[i] =
          table.columns().get(i).isStored()
              && (table.getPrimaryIndex().columnIndexes().contains(i)
                  || ColumnChanges.isColumnUsed(table, index, i));
    }
    return isUsed;
  }

  private void writeChunks(Iterator<Entry> entries, ExecutorService executor, int maxChunkCount) {
    Queue<Chunk> chunks = new ArrayDeque<>();
    while (entries.hasNext()) {
      steps.checkInterruption();
      List<Entry> chunk = takeChunk(entries);
      if (chunks.size() == maxChunkCount) {
        InternalTransactions.await(chunks.remove().write);
        completeKey = chunks.element().firstKey;
      }
      chunks.add(
          new Chunk(
              chunk.getFirst().key(),
              CompletableFuture.runAsync(() -> writeChunk(chunk), executor)));
    }
    chunks.forEach(chunk -> InternalTransactions.await(chunk.write));
  }

  private static List<Entry> takeChunk(Iterator<Entry> entries) {
    List<Entry> chunk = new ArrayList<>();
    long sizeBytes = 0;
    // The sequencer lets users' writes go first only beside a bulk commit.
    while (entries.hasNext()
        && (!CommitBytes.isBulk(sizeBytes)
            || (chunk.size() < CHUNK_ENTRY_COUNT && sizeBytes < CHUNK_BYTES))) {
      chunk.add(entries.next());
      sizeBytes += chunk.getLast().key().length + chunk.getLast().value().length;
    }
    return chunk;
  }

  private void writeChunk(List<Entry> chunk) {
    for (int start = 0; start < chunk.size(); ) {
      List<Entry> remaining = chunk.subList(start, chunk.size());
      start +=
          chunkSize.runBatch(
              steps,
              (editor, maxCount, isRetry) -> {
                int count = Math.min(maxCount, remaining.size());
                writeCurrentEntries(editor, remaining.subList(0, count), isRetry);
                return count;
              });
    }
  }

  /** Writes those of the sorted {@code entries} that no writer has removed or changed. */
  private void writeCurrentEntries(SchemaEditor editor, List<Entry> entries, boolean isRetry) {
    TableDefinition table = declaration.getTable(editor);
    IndexDefinition definition = change.findIndex(table).orElseThrow();
    long logId = definition.build().orElseThrow().deletionLogId();
    var codec = new IndexCodec(table, definition.toBuilt());
    var reader = new ChunkReader(editor.getTransaction(), isRetry);
    var range =
        new KeyRange(entries.getFirst().key(), KeyRange.ofPrefix(entries.getLast().key()).end());
    Map<ByteBuffer, byte[]> deletions =
        reader.readKeys(
            IndexCodec.toDeletionLogRange(range, logId),
            () -> entries.stream().map(entry -> codec.encodeDeletion(entry, logId)).toList());
    // A rebuild follows a check for duplicates, which the published index has refused since.
    boolean canHaveDuplicates = codec.hasUniqueKeys() && !definition.isPublished();
    Map<ByteBuffer, byte[]> storedValues =
        canHaveDuplicates
            ? reader.readKeys(range, () -> entries.stream().map(Entry::key).toList())
            : Map.of();
    Entry previous = null;
    for (Entry entry : entries) {
      if (!deletions.isEmpty()
          && deletions.containsKey(ByteBuffer.wrap(codec.encodeDeletion(entry, logId)))) {
        continue;
      }
      byte[] otherValue =
          previous != null && Arrays.equals(previous.key(), entry.key())
              ? previous.value()
              : storedValues.isEmpty() ? null : storedValues.get(ByteBuffer.wrap(entry.key()));
      if (otherValue == null) {
        BoundIndex.requireValidSize(table, entry);
        editor.getTransaction().put(entry.key(), entry.value());
      } else if (!codec.isSameRow(entry, otherValue)) {
        failForDuplicate(editor, table, definition, codec.getRowKey(entry.key(), entry.value()));
      }
      previous = entry;
    }
  }

  private static void failForDuplicate(
      SchemaEditor editor, TableDefinition table, IndexDefinition definition, byte[] rowKey) {
    var planner = new TablePlanner(editor.getCatalog());
    BoundIndex index = planner.bindIndex(table, definition);
    byte[] value = Objects.requireNonNull(editor.getTransaction().get(rowKey));
    try (Frame frame = editor.createFrame(planner)) {
      throw index.createUniqueViolation(frame, new RowCodec(table).decodeRow(rowKey, value));
    }
  }

  /**
   * Reads many keys of a narrow range, which usually has none. A retry reads them one by one, so
   * that the writers of other keys in that range cannot starve it.
   */
  private record ChunkReader(Transaction transaction, boolean isRetry) {
    Map<ByteBuffer, byte[]> readKeys(KeyRange range, Supplier<List<byte[]>> keySupplier) {
      Map<ByteBuffer, byte[]> values = new HashMap<>();
      if (isRetry) {
        for (byte[] key : keySupplier.get()) {
          byte[] value = transaction.get(key);
          if (value != null) {
            values.put(ByteBuffer.wrap(key), value);
          }
        }
        return values;
      }
      Set<ByteBuffer> keys = new HashSet<>();
      try (KeyValueIterator stored = transaction.scan(range, false)) {
        while (stored.advance()) {
          if (keys.isEmpty()) {
            keySupplier.get().forEach(key -> keys.add(ByteBuffer.wrap(key)));
          }
          if (keys.contains(ByteBuffer.wrap(stored.getKey()))) {
            values.put(ByteBuffer.wrap(stored.getKey()), stored.getValue());
          }
        }
      }
      return values;
    }
  }
}
