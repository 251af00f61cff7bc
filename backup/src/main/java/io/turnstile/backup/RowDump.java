package io.turnstile.backup;

import io.turnstile.changefeed.decoding.ChangeDecoder;
import io.turnstile.changefeed.decoding.ChangeListener;
import io.turnstile.log.Batch;
import io.turnstile.sql.replication.Lsns;
import io.turnstile.sql.replication.PublishedTable;
import io.turnstile.sql.replication.RowChange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Interleaves the selected entries of each batch with their row changes. Not thread-safe. */
final class RowDump implements ChangeListener {
  private final ChangeDecoder decoder;
  private final Predicate<List<LogDump.Entry>> entryVisitor;
  private final LogDump.RowVisitor rowVisitor;
  private final Consumer<String> warningConsumer;
  private final Deque<LogDump.Entry> pendingEntries = new ArrayDeque<>();
  private boolean shouldContinue = true;
  private boolean isSelected;
  private long position;

  RowDump(
      ChunkReader chunks,
      Predicate<List<LogDump.Entry>> entryVisitor,
      LogDump.RowVisitor rowVisitor,
      Consumer<String> warningConsumer) {
    this.entryVisitor = entryVisitor;
    this.rowVisitor = rowVisitor;
    this.warningConsumer = warningConsumer;
    decoder = new ChangeDecoder(chunks, this, Lsns.INITIAL, 0);
  }

  /** Returns false once {@code entryVisitor} has. */
  boolean visitBatch(Batch batch, List<LogDump.Entry> entries) {
    pendingEntries.addAll(entries);
    decoder.decodeBatch(batch);
    visitEntriesThrough(Long.MAX_VALUE);
    return shouldContinue;
  }

  @Override
  public void beginTransaction(long commitPosition, long commitEpochMicros) {
    position = commitPosition;
    visitEntriesThrough(position);
  }

  @Override
  public void acceptChange(PublishedTable table, RowChange change, long lsn) {
    if (isSelected) {
      rowVisitor.visitRow(position, table, change);
    }
  }

  @Override
  public void acceptMissingChunks(long commitPosition, long missingChunkCount) {
    if (isSelected) {
      warningConsumer.accept(
          "some rows of the commit at position="
              + commitPosition
              + " precede the dump, and are omitted");
    }
  }

  private void visitEntriesThrough(long lastPosition) {
    List<LogDump.Entry> entries = new ArrayList<>();
    while (!pendingEntries.isEmpty() && pendingEntries.getFirst().position() <= lastPosition) {
      entries.add(pendingEntries.removeFirst());
    }
    shouldContinue = shouldContinue && entryVisitor.test(entries);
    isSelected =
        shouldContinue && !entries.isEmpty() && entries.getLast().position() == lastPosition;
  }
}
