package io.turnstile.backup;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.turnstile.log.Hashes;
import io.turnstile.transaction.snapshot.Keys;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Counts the rows of one stage by the last change of each, in a hash table of key hashes. Confined
 * to one thread.
 */
final class StagedRows {
  /** What the stage holds for a key. */
  enum Change {
    NONE,
    WRITE,
    DELETION
  }

  private static final int CHANGE_BIT_COUNT = 2;
  private static final long CHANGE_MASK = (1 << CHANGE_BIT_COUNT) - 1;
  private static final int MIN_SLOT_COUNT = 16;
  private static final int WRITE_BYTES = 64 << 10;

  private final long maxHeapBytes;
  private final Path temporaryDirectory;
  private final long[] rowCountsByChange = new long[1 << CHANGE_BIT_COUNT];

  /** A used slot is negative. It has 61 bits of the hash, and the code of a {@link Change}. */
  private MemorySegment slots = MemorySegment.ofArray(new long[MIN_SLOT_COUNT]);

  /** Owns {@link #slots} if they are in a file. */
  private @Nullable Arena fileArena;

  private long usedSlotCount;

  /** If false and the hash table is full, each change of a further key counts. */
  private boolean canGrow;

  /** A hash table above {@code maxHeapBytes} is a temporary file. With 0, it never grows. */
  StagedRows(long maxHeapBytes) {
    this(maxHeapBytes, Path.of(System.getProperty("java.io.tmpdir")));
  }

  StagedRows(long maxHeapBytes, Path temporaryDirectory) {
    this.maxHeapBytes = Math.min(maxHeapBytes, 8L << 30);
    this.temporaryDirectory = temporaryDirectory;
    canGrow = maxHeapBytes > 0;
  }

  long getRowCount(Change change) {
    return rowCountsByChange[encodeChange(change)];
  }

  /** Ignores the relation ID of {@code key}, so a stage's entry equals the row that it replaces. */
  void setChange(byte[] key, Change change) {
    long hash = Hashes.hashBytes(Keys.replaceRelationId(key, 0), 0);
    putSlot((hash | Long.MIN_VALUE) & ~CHANGE_MASK, encodeChange(change));
  }

  /** Applies the changes of {@code later}, releases its file, and returns this object. */
  StagedRows addChanges(StagedRows later) {
    for (int code = 0; code < rowCountsByChange.length; code++) {
      rowCountsByChange[code] += later.rowCountsByChange[code];
    }
    // Hashes arrive in slot order, which takes quadratic time in a table that is too small.
    reserveSlots(usedSlotCount + later.usedSlotCount);
    for (long index = 0; index < later.getSlotCount(); index++) {
      long slot = later.getSlot(index);
      int code = (int) (slot & CHANGE_MASK);
      if (code != encodeChange(Change.NONE)) {
        rowCountsByChange[code]--;
        putSlot(slot & ~CHANGE_MASK, code);
      }
    }
    later.releaseFile();
    return this;
  }

  /** Frees the temporary file, if any. Only {@link #getRowCount} may follow. */
  void releaseFile() {
    if (fileArena != null) {
      fileArena.close();
      fileArena = null;
    }
  }

  private void putSlot(long hash, int code) {
    reserveSlots(usedSlotCount + 1);
    long index = findSlot(hash);
    long slot = getSlot(index);
    rowCountsByChange[code]++;
    if (slot != 0) {
      rowCountsByChange[(int) (slot & CHANGE_MASK)]--;
      slots.setAtIndex(JAVA_LONG, index, hash | code);
    } else if (usedSlotCount < getCapacity(getSlotCount())) {
      usedSlotCount++;
      slots.setAtIndex(JAVA_LONG, index, hash | code);
    }
  }

  private static int encodeChange(Change change) {
    return switch (change) {
      case NONE -> 0;
      case WRITE -> 1;
      case DELETION -> 2;
    };
  }

  private static long getCapacity(long slotCount) {
    return slotCount / 4 * 3;
  }

  private long getSlotCount() {
    return slots.byteSize() / Long.BYTES;
  }

  private long getSlot(long index) {
    return slots.getAtIndex(JAVA_LONG, index);
  }

  /** Returns the index of the slot that has {@code hash}, or else of the free slot for it. */
  private long findSlot(long hash) {
    long mask = getSlotCount() - 1;
    long index = (hash >>> CHANGE_BIT_COUNT) & mask;
    while (getSlot(index) != 0 && (getSlot(index) & ~CHANGE_MASK) != hash) {
      index = (index + 1) & mask;
    }
    return index;
  }

  @SuppressWarnings("MustBeClosedChecker") // releaseFile closes the arena.
  private void reserveSlots(long keyCount) {
    long slotCount = getSlotCount();
    if (!canGrow || keyCount <= getCapacity(slotCount)) {
      return;
    }
    while (keyCount > getCapacity(slotCount)) {
      slotCount *= 2;
    }
    long sizeBytes = slotCount * Long.BYTES;
    if (sizeBytes <= maxHeapBytes) {
      moveSlots(MemorySegment.ofArray(new long[(int) slotCount]));
      return;
    }
    Arena arena = Arena.ofConfined();
    try {
      moveSlots(mapTemporaryFile(sizeBytes, arena));
      releaseFile();
      fileArena = arena;
    } catch (IOException e) {
      arena.close();
      canGrow = false;
      LoggerFactory.getLogger(StagedRows.class)
          .warn(
              "A row that a large transaction changes twice may be counted twice: cannot write sizeBytes={} to java.io.tmpdir={}: {}",
              sizeBytes,
              temporaryDirectory,
              e.toString());
    }
  }

  private void moveSlots(MemorySegment newSlots) {
    MemorySegment oldSlots = slots;
    slots = newSlots;
    for (long offset = 0; offset < oldSlots.byteSize(); offset += Long.BYTES) {
      long slot = oldSlots.get(JAVA_LONG, offset);
      if (slot != 0) {
        slots.setAtIndex(JAVA_LONG, findSlot(slot & ~CHANGE_MASK), slot);
      }
    }
  }

  /** Writes the zeros first, because a sparse mapping reports a full disk only with SIGBUS. */
  private MemorySegment mapTemporaryFile(long sizeBytes, Arena arena) throws IOException {
    Path path = Files.createTempFile(temporaryDirectory, "turnstile-dump-", "");
    try (FileChannel file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE)) {
      ByteBuffer zeros = ByteBuffer.allocate(WRITE_BYTES);
      for (long offset = 0; offset < sizeBytes; ) {
        offset += file.write(zeros.clear());
      }
      return file.map(FileChannel.MapMode.READ_WRITE, 0, sizeBytes, arena);
    }
  }
}
