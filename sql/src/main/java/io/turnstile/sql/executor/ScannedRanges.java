package io.turnstile.sql.executor;

import io.turnstile.log.KeyRange;
import io.turnstile.sql.encoding.IndexCodec;
import io.turnstile.sql.executor.KeyConditions.ScanRange;
import io.turnstile.sql.expression.Frame;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ranges that a {@code SKIP LOCKED} query has opened in its locked table. They are those of the
 * last execution that has scanned any, because a later one can reuse their rows.
 */
final class ScannedRanges {
  /** A range of {@code index}. */
  record IndexRange(IndexCodec index, KeyRange range) {}

  private final List<IndexRange> ranges = new ArrayList<>();
  private final MemoryReservation memory;
  private boolean isFromEarlierExecution;
  private byte @Nullable [] lastEntryKey;

  private ScannedRanges(Frame frame) {
    memory = new MemoryReservation(frame);
  }

  static ScannedRanges getInSlot(Frame frame, int slot) {
    if (frame.getSlots()[slot] instanceof ScannedRanges scanned) {
      return scanned;
    }
    var scanned = new ScannedRanges(frame);
    frame.getSlots()[slot] = scanned;
    return scanned;
  }

  void startExecution() {
    isFromEarlierExecution = true;
  }

  void addRanges(IndexCodec index, List<ScanRange> newRanges) {
    if (isFromEarlierExecution) {
      ranges.clear();
      memory.close();
      isFromEarlierExecution = false;
    }
    for (ScanRange range : newRanges) {
      memory.add(range.range().start(), 2L * MemoryReservation.HASH_ENTRY_BYTES);
      ranges.add(new IndexRange(index, range.range()));
    }
  }

  /** Returns them in the order of their addition. Those of one scan are ascending. */
  List<IndexRange> getRanges() {
    return ranges;
  }

  void setLastEntryKey(byte[] key) {
    lastEntryKey = key;
  }

  byte @Nullable [] findLastEntryKey() {
    return lastEntryKey;
  }
}
