package io.turnstile.replication;

import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.replication.TailProtocol.Fragment;
import io.turnstile.runtime.MalformedDataException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The fragments so far of one batch. They outlast a subscription, so that the next one resumes the
 * transfer. Confined to the tail's event loop.
 */
final class PartialBatch {
  private @Nullable Cursor previousCursor;
  private byte @Nullable [] buffer;
  private int receivedBytes;

  int getReceivedBytes() {
    return receivedBytes;
  }

  /** Returns the unverified bytes of the batch after {@code cursor}, if they are now complete. */
  Optional<byte[]> addFragment(Cursor cursor, Fragment fragment) {
    int length = fragment.bytes().length;
    if (buffer == null && length == fragment.batchBytes()) {
      return Optional.of(fragment.bytes());
    }
    if (buffer == null
        && fragment.batchBytes() > 0
        && fragment.batchBytes() <= Batch.MAX_ENCODED_BYTES) {
      buffer = new byte[fragment.batchBytes()];
      previousCursor = cursor;
    }
    byte[] bytes = buffer;
    if (bytes == null
        || bytes.length != fragment.batchBytes()
        || length > bytes.length - receivedBytes) {
      throw new MalformedDataException(
          "fragmentBytes=%d of batchBytes=%d does not continue receivedBytes=%d"
              .formatted(length, fragment.batchBytes(), receivedBytes));
    }
    System.arraycopy(fragment.bytes(), 0, bytes, receivedBytes, length);
    receivedBytes += length;
    if (receivedBytes < bytes.length) {
      return Optional.empty();
    }
    discard();
    return Optional.of(bytes);
  }

  void discardUnlessAfter(Cursor cursor) {
    if (!cursor.equals(previousCursor)) {
      discard();
    }
  }

  void discard() {
    previousCursor = null;
    buffer = null;
    receivedBytes = 0;
  }
}
