package io.turnstile.storage.buffer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.Mutation;
import io.turnstile.storage.EncodedMutations;
import io.turnstile.storage.ShardException;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

final class BufferChecksumTest {
  private static final byte[] KEY = {0x15, 16, 0x15, 1};
  private static final byte[] DELETED_KEY = {0x15, 16, 0x15, 2};

  private final ArrayPool pool = new ArrayPool(1 << 20, () -> 1, 7);
  private final RecordBuffer buffer = pool.acquireBuffer(pool.getBufferBytes());

  @Test
  void drainRefusesEveryFlippedBit() {
    var _ = appendWrite(createPut(1));
    var _ = appendWrite(new Mutation(Mutation.Kind.DELETE, DELETED_KEY, new byte[0]));
    BufferVersion version = appendWrite(createPut(2));
    for (int bit = 0; bit < 8 * version.endOffset(); bit++) {
      flipBit(bit);
      assertMemoryError(() -> new SortedRecords(version, 0, pool));
      flipBit(bit);
    }
    assertThat(new SortedRecords(version, 0, pool).getRecordCount()).isEqualTo(2);
  }

  @Test
  void readRefusesAChangedValue() {
    BufferVersion version = appendWrite(createPut(1));
    assertThat(version.copyValue(version.findRecord(KEY))).isEqualTo(createPut(1).value());
    flipBit(8 * version.endOffset() - 1);
    assertMemoryError(() -> version.findRecord(KEY));
  }

  private static void assertMemoryError(ThrowingCallable operation) {
    assertThatThrownBy(operation)
        .isInstanceOfSatisfying(
            ShardException.class,
            e -> assertThat(e.getKind()).isEqualTo(ShardException.Kind.DEVICE_ERROR));
  }

  private void flipBit(int bitIndex) {
    buffer.getRecords()[bitIndex / 8] ^= (byte) (1 << bitIndex % 8);
  }

  private BufferVersion appendWrite(Mutation mutation) {
    return new BufferVersion(
        buffer, buffer.append(EncodedMutations.of(List.of(mutation))), 1, new byte[0]);
  }

  private static Mutation createPut(int balance) {
    return new Mutation(Mutation.Kind.PUT, KEY, new byte[] {9, 9, (byte) balance});
  }
}
