package io.turnstile.storage.buffer;

import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import java.util.Arrays;
import java.util.List;

/**
 * A write with range deletions that has not reached RocksDB yet. The buffer has only its point
 * mutations, so the buffer is right only for the keys outside {@code deletedRanges}.
 *
 * @param previous the active buffer before the write
 * @param version the active buffer after the write
 */
record DeferredWrite(
    List<Mutation> mutations,
    List<KeyRange> deletedRanges,
    BufferVersion previous,
    BufferVersion version) {

  static DeferredWrite create(
      List<Mutation> mutations, BufferVersion previous, BufferVersion version) {
    List<KeyRange> ranges =
        mutations.stream()
            .filter(mutation -> mutation.kind() == Mutation.Kind.DELETE_RANGE)
            .map(mutation -> new KeyRange(mutation.key(), mutation.value()))
            .toList();
    return new DeferredWrite(mutations, ranges, previous, version);
  }

  long getWriteNumber() {
    return version.writeNumber();
  }

  boolean deletesPartOf(KeyRange range) {
    for (KeyRange deleted : deletedRanges) {
      if (Arrays.compareUnsigned(deleted.start(), range.end()) < 0
          && Arrays.compareUnsigned(range.start(), deleted.end()) < 0) {
        return true;
      }
    }
    return false;
  }
}
