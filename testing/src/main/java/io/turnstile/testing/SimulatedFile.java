package io.turnstile.testing;

import java.io.EOFException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file's cached and durable contents, and the changes that still have to be written back. */
final class SimulatedFile implements DirectoryTree.Inode {
  /** Writes {@code bytes} at {@code offset}, or truncates there if {@code bytes} is null. */
  private record Change(int offset, byte @Nullable [] bytes) {}

  /** The bytes from {@code sizeBytes} on are zero. */
  private static final class Contents {
    /** The offsets below {@link #sizeBytes} that were never written. */
    final BitSet holes = new BitSet(0);

    byte[] bytes = new byte[0];
    int sizeBytes;

    void applyChange(Change change) {
      if (change.bytes() != null) {
        int endOffset = change.offset() + change.bytes().length;
        extendTo(change.offset());
        growTo(endOffset);
        holes.clear(change.offset(), endOffset);
        System.arraycopy(change.bytes(), 0, bytes, change.offset(), change.bytes().length);
      } else if (change.offset() < sizeBytes) {
        Arrays.fill(bytes, change.offset(), sizeBytes, (byte) 0);
        holes.clear(change.offset(), sizeBytes);
        sizeBytes = change.offset();
      }
    }

    /** Appends a hole, if the size is below {@code minSizeBytes}. */
    void extendTo(int minSizeBytes) {
      if (sizeBytes < minSizeBytes) {
        holes.set(sizeBytes, minSizeBytes);
        growTo(minSizeBytes);
      }
    }

    private void growTo(int minSizeBytes) {
      sizeBytes = Math.max(sizeBytes, minSizeBytes);
      if (sizeBytes > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(sizeBytes, 2 * bytes.length));
      }
    }

    Contents copyContents() {
      var copy = new Contents();
      copy.bytes = Arrays.copyOf(bytes, sizeBytes);
      copy.sizeBytes = sizeBytes;
      copy.holes.or(holes);
      return copy;
    }
  }

  private static final double[] WRITEBACK_PROBABILITIES = {0, 0.5, 0.9};
  private static final double TORN_WRITE_PROBABILITY = 0.2;

  private final List<Change> dirtyChanges = new ArrayList<>();
  private Contents durable = new Contents();
  private Contents cached = new Contents();
  private long modificationStamp;

  int getSizeBytes() {
    return cached.sizeBytes;
  }

  /** As on ext4 and XFS, a hole takes no disk space. */
  int getAllocatedBytes() {
    return cached.sizeBytes - cached.holes.cardinality();
  }

  /** Returns how many of {@code byteCount} bytes at {@code offset} fit into {@code freeBytes}. */
  int countWritableBytes(int byteCount, long offset, long freeBytes) {
    if (freeBytes >= byteCount) {
      return byteCount;
    }
    long newBytes = 0;
    for (int i = 0; i < byteCount; i++) {
      boolean isAllocated = offset + i < cached.sizeBytes && !cached.holes.get((int) offset + i);
      if (!isAllocated && ++newBytes > freeBytes) {
        return i;
      }
    }
    return byteCount;
  }

  /**
   * Stands for the modification time. It depends on the writes, not on the contents, so it does not
   * reveal a write that a power loss has dropped.
   */
  long getModificationStamp() {
    return modificationStamp;
  }

  void readFully(ByteBuffer buffer, long offset) {
    if (offset + buffer.remaining() > cached.sizeBytes) {
      throw new UncheckedIOException(
          new EOFException("offset=" + offset + " sizeBytes=" + cached.sizeBytes));
    }
    buffer.put(cached.bytes, (int) offset, buffer.remaining());
  }

  void write(ByteBuffer buffer, int byteCount, long offset) {
    if (byteCount > 0) {
      byte[] bytes = new byte[byteCount];
      buffer.get(bytes);
      recordChange(new Change((int) offset, bytes));
    }
  }

  void truncate(long sizeBytes) {
    recordChange(new Change((int) sizeBytes, null));
  }

  void sync() {
    dirtyChanges.forEach(durable::applyChange);
    dirtyChanges.clear();
    durable.extendTo(cached.sizeBytes);
  }

  /** As on Linux: some writes are lost, all stay readable, and no later sync repeats them. */
  void failSync(RandomGenerator random) {
    // A truncation is metadata, which the journal of the file system commits regardless.
    writeBackPartially(random, true);
  }

  void losePower(RandomGenerator random) {
    writeBackPartially(random, false);
    cached = durable.copyContents();
  }

  /** Drops the clean cached contents, which exposes what a failed sync did not write. */
  void evictCleanPages() {
    int sizeBytes = cached.sizeBytes;
    cached = durable.copyContents();
    dirtyChanges.forEach(cached::applyChange);
    cached.extendTo(sizeBytes);
  }

  void corruptByte(int offset, int mask) {
    sync();
    cached.bytes[offset] ^= (byte) mask;
    durable.bytes[offset] = cached.bytes[offset];
  }

  /** Returns a synced copy of the cached contents. */
  SimulatedFile copyFile() {
    var copy = new SimulatedFile();
    copy.cached = cached.copyContents();
    copy.durable = cached.copyContents();
    copy.modificationStamp = modificationStamp;
    return copy;
  }

  private void writeBackPartially(RandomGenerator random, boolean keepsTruncations) {
    double probability = WRITEBACK_PROBABILITIES[random.nextInt(WRITEBACK_PROBABILITIES.length)];
    for (Change change : dirtyChanges) {
      byte[] bytes = change.bytes();
      if (random.nextDouble() < probability || (bytes == null && keepsTruncations)) {
        boolean isTorn = random.nextDouble() < TORN_WRITE_PROBABILITY;
        durable.applyChange(
            bytes != null && isTorn ? tearWrite(change.offset(), bytes, random) : change);
      }
    }
    dirtyChanges.clear();
  }

  /** Returns a prefix or a suffix of a write, or the write with one wrong byte. */
  private static Change tearWrite(int offset, byte[] bytes, RandomGenerator random) {
    int index = random.nextInt(bytes.length);
    return switch (random.nextInt(3)) {
      case 0 -> new Change(offset, Arrays.copyOf(bytes, index));
      case 1 -> new Change(offset + index, Arrays.copyOfRange(bytes, index, bytes.length));
      default -> {
        bytes[index] ^= 1;
        yield new Change(offset, bytes);
      }
    };
  }

  private void recordChange(Change change) {
    cached.applyChange(change);
    dirtyChanges.add(change);
    modificationStamp =
        31 * (31 * modificationStamp + change.offset()) + Arrays.hashCode(change.bytes());
  }
}
