package io.turnstile.storage.buffer;

import io.turnstile.log.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;

/** The puts and deletes of one drain: the newest record of each key, in key order. */
public final class SortedRecords {
  /** An array with a prefix, the records before {@code endOffset}, and arbitrary bytes after it. */
  public record Serialized(byte[] bytes, int endOffset) {}

  /** A buffer that leaves this much of its array free serializes into an array of equal size. */
  static final int RESERVED_BYTES = 128;

  /** Larger arrays come from the pool, because G1 allocates them in the old generation. */
  private static final int MAX_TEMPORARY_BYTES = 256 << 10;

  private final byte[] records;
  private final SortedRun run;
  private final int maxSizeBytes;
  private final ArrayPool pool;

  SortedRecords(BufferVersion buffer, int startOffset, ArrayPool pool) {
    this.pool = pool;
    records = buffer.buffer().getRecords();
    run = buffer.sortRecordsFrom(startOffset);
    maxSizeBytes = buffer.endOffset() - startOffset;
  }

  SortedRun getRun() {
    return run;
  }

  public int getRecordCount() {
    return run.getEntryCount();
  }

  public byte[] copyKey(int index) {
    return BufferRecords.copyKey(records, run.getRecordOffset(index));
  }

  /** Returns the index of the first record whose key is at least {@code key}. */
  public int findLowerBound(byte[] key) {
    return run.findLowerBound(key);
  }

  /** Returns about the size of a put's key and value, or 0 for a delete. */
  public int getPutBytes(int index) {
    int offset = run.getRecordOffset(index);
    return BufferRecords.isPut(records, offset)
        ? BufferRecords.findRecordEnd(records, offset) - offset
        : 0;
  }

  /**
   * Passes {@code firstRecord} and then these records to {@code consumer}, in the format of {@link
   * BufferRecords}. The array has {@code headerBytes} before them and at least {@code trailerBytes}
   * after them, and is valid only during the call.
   *
   * @param getFamilyId receives the indexes in ascending order, and returns the column family of
   *     each record. Its byte takes the space of the record's prefix in the buffer.
   */
  public <T> T serialize(
      int headerBytes,
      Mutation firstRecord,
      IntUnaryOperator getFamilyId,
      int trailerBytes,
      Function<Serialized, T> consumer) {
    int maxBytes =
        headerBytes + BufferRecords.getSizeBytes(firstRecord) + maxSizeBytes + trailerBytes;
    boolean isPooled = maxBytes > MAX_TEMPORARY_BYTES && maxBytes <= records.length;
    byte[] bytes = isPooled ? pool.acquireArray(records.length) : new byte[maxBytes];
    int endOffset = BufferRecords.writeRecord(bytes, headerBytes, firstRecord);
    for (int i = 0; i < run.getEntryCount(); i++) {
      endOffset =
          BufferRecords.copyRecord(
              records, run.getRecordOffset(i), getFamilyId.applyAsInt(i), bytes, endOffset);
    }
    T result = consumer.apply(new Serialized(bytes, endOffset));
    if (isPooled) {
      pool.releaseArray(bytes);
    }
    return result;
  }

  /** Copies the records out, for an engine that does not read their serialized form. */
  public List<Mutation> toMutations() {
    List<Mutation> mutations = new ArrayList<>();
    for (int i = 0; i < run.getEntryCount(); i++) {
      byte[] key = BufferRecords.copyKey(records, run.getRecordOffset(i));
      byte[] value = BufferRecords.copyValue(records, run.getRecordOffset(i));
      mutations.add(
          value == null
              ? new Mutation(Mutation.Kind.DELETE, key, new byte[0])
              : new Mutation(Mutation.Kind.PUT, key, value));
    }
    return mutations;
  }
}
