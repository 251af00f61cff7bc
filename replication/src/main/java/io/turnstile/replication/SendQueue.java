package io.turnstile.replication;

import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.replication.TailProtocol.Fragment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of the log that have been read for one subscriber, and not yet sent. A batch above
 * {@link #MAX_HELD_BYTES} enters in parts, so that a slow subscriber never retains it. Not
 * thread-safe.
 */
final class SendQueue {
  static final int MAX_HELD_BYTES = 1 << 20;
  private static final int PART_BYTES = 2 * TailProtocol.MAX_REPLY_BYTES;

  /** A range of the encoded batch that follows {@link #getCursor}. */
  record Part(int batchBytes, int offset, int length) {}

  /** Consecutive bytes of a batch, of which those before {@code offset} have been sent. */
  private static final class Entry {
    final int batchBytes;
    final byte[] bytes;
    int offset;

    Entry(int batchBytes, byte[] bytes, int offset) {
      this.batchBytes = batchBytes;
      this.bytes = bytes;
      this.offset = offset;
    }
  }

  private record BatchSummary(int sizeBytes, Cursor end) {}

  private final Deque<Entry> entries = new ArrayDeque<>();

  /** The end of the last batch that has entered completely. */
  private Cursor cursor;

  /** How much of the batch after {@code cursor} has entered, or the subscriber had at its start. */
  private int batchOffset;

  /** The batch after {@code cursor}, if a part of it has entered. */
  private @Nullable BatchSummary incompleteBatch;

  SendQueue(Cursor cursor, int receivedBytes) {
    this.cursor = cursor;
    batchOffset = Math.max(0, receivedBytes);
  }

  Cursor getCursor() {
    return cursor;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Adds {@code batches}, which follow {@link #getCursor}, through one part of a large one. */
  void addBatches(List<Batch> batches) {
    for (Batch batch : batches) {
      byte[] bytes = batch.getBytes();
      if (batchOffset >= bytes.length) {
        // The subscriber has part of another history's batch, and detects that from the size.
        batchOffset = 0;
      }
      var summary = new BatchSummary(bytes.length, batch.getEndCursor());
      if (bytes.length > MAX_HELD_BYTES) {
        int partEnd = batchOffset + getNextPart(summary).length();
        addBytes(summary, Arrays.copyOfRange(bytes, batchOffset, partEnd), 0);
        return;
      }
      addBytes(summary, bytes, batchOffset);
    }
  }

  /** Returns what continues a batch of which only a part has entered. */
  Optional<Part> findNextPart() {
    return Optional.ofNullable(incompleteBatch).map(this::getNextPart);
  }

  /** Adds the bytes of {@link #findNextPart}. */
  void addNextPart(byte[] bytes) {
    addBytes(Objects.requireNonNull(incompleteBatch), bytes, 0);
  }

  /** Removes up to {@code maxBytes}. */
  List<Fragment> takeFragments(int maxBytes) {
    List<Fragment> fragments = new ArrayList<>();
    int remainingBytes = maxBytes;
    while (remainingBytes > 0 && !entries.isEmpty()) {
      Entry entry = entries.getFirst();
      byte[] bytes = entry.bytes;
      int offset = entry.offset;
      int length = Math.min(remainingBytes, bytes.length - offset);
      fragments.add(
          new Fragment(
              entry.batchBytes,
              length == bytes.length ? bytes : Arrays.copyOfRange(bytes, offset, offset + length)));
      remainingBytes -= length;
      entry.offset += length;
      if (entry.offset == bytes.length) {
        entries.removeFirst();
      }
    }
    return fragments;
  }

  private Part getNextPart(BatchSummary batch) {
    return new Part(
        batch.sizeBytes(), batchOffset, Math.min(PART_BYTES, batch.sizeBytes() - batchOffset));
  }

  private void addBytes(BatchSummary batch, byte[] bytes, int offset) {
    entries.add(new Entry(batch.sizeBytes(), bytes, offset));
    batchOffset += bytes.length - offset;
    if (batchOffset < batch.sizeBytes()) {
      incompleteBatch = batch;
    } else {
      cursor = batch.end();
      batchOffset = 0;
      incompleteBatch = null;
    }
  }
}
