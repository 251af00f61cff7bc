package io.turnstile.server.verify;

import io.turnstile.log.Batch;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Mutation;
import io.turnstile.transaction.snapshot.Keys;
import java.util.Arrays;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The last write of each of some keys in consecutive batches. A write that would exceed {@link
 * #MAX_VALUE_BYTES} is *omitted*, and needs another pass with fewer keys. Not thread-safe.
 */
public final class LastWrites implements Batch.Visitor {
  /** Twice the largest row, so that every pass keeps at least one write. */
  private static final int MAX_VALUE_BYTES = 32 << 20;

  private static final class Slot {
    /** A put or a point delete. Null before the key's first write, and while it is omitted. */
    private @Nullable Mutation write;

    private boolean isOmitted;
  }

  private final NavigableMap<byte[], Slot> slotsByKey = new TreeMap<>(Arrays::compareUnsigned);

  /** The sum over the slots' writes. */
  private long valueBytes;

  public LastWrites(Collection<byte[]> keys) {
    keys.forEach(key -> slotsByKey.put(key, new Slot()));
  }

  /** Checks the batch's hash again, because a cached batch can have changed in memory. */
  public void addBatch(Batch batch) {
    Batch.parse(batch.getBytes()).visitRecords(this);
  }

  void addWrite(Mutation write) {
    Slot slot = slotsByKey.get(write.key());
    if (slot != null) {
      replaceWrite(slot, write);
    }
  }

  public Optional<Mutation> findWrite(byte[] key) {
    return Optional.ofNullable(slotsByKey.get(key)).map(slot -> slot.write);
  }

  public boolean isOmitted(byte[] key) {
    Slot slot = slotsByKey.get(key);
    return slot != null && slot.isOmitted;
  }

  @Override
  public void visitMutation(
      Mutation.Kind kind,
      byte[] bytes,
      int keyStart,
      int keyLength,
      int valueStart,
      int valueLength) {
    byte[] key = Arrays.copyOfRange(bytes, keyStart, keyStart + keyLength);
    if (kind != Mutation.Kind.DELETE_RANGE && !slotsByKey.containsKey(key)) {
      return;
    }
    byte[] value = Arrays.copyOfRange(bytes, valueStart, valueStart + valueLength);
    if (kind != Mutation.Kind.DELETE_RANGE) {
      addWrite(new Mutation(kind, key, value));
    } else if (Arrays.compareUnsigned(key, value) < 0) {
      slotsByKey
          .subMap(key, value)
          .forEach(
              (deletedKey, slot) ->
                  replaceWrite(
                      slot, new Mutation(Mutation.Kind.DELETE, deletedKey, Keys.EMPTY_VALUE)));
    }
  }

  @Override
  public void visitControlRecord(LogRecord record) {
    // It writes no key.
  }

  private void replaceWrite(Slot slot, Mutation write) {
    valueBytes -= slot.write == null ? 0 : slot.write.value().length;
    slot.isOmitted = valueBytes > 0 && valueBytes + write.value().length > MAX_VALUE_BYTES;
    slot.write = slot.isOmitted ? null : write;
    valueBytes += slot.isOmitted ? 0 : write.value().length;
  }
}
