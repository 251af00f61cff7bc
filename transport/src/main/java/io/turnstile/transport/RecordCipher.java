package io.turnstile.transport;

import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;

/**
 * The record layer of a TLS session whose handshake is complete. One thread may encrypt while
 * another decrypts.
 */
final class RecordCipher {
  private static final int HEADER_BYTES = 5;
  private static final int MAX_PLAINTEXT_BYTES = 16 << 10;
  private static final int MAX_CIPHERTEXT_BYTES = MAX_PLAINTEXT_BYTES + 256;

  /** Space for a record, and for a key update before it. */
  private static final int MIN_SPACE_BYTES = 18 << 10;

  private final SSLEngine engine;

  /** Whether the session has a message of its own to send: a key update, or an alert. */
  private volatile boolean needsWrap;

  /** Whether the last decryption consumed nothing. Of the decrypting thread. */
  private boolean isStalled;

  /** Takes over one reference to {@code engine}, which must hold no unread bytes. */
  RecordCipher(SSLEngine engine) {
    this.engine = engine;
  }

  static boolean hasCompleteRecord(ByteBuffer records) throws SSLException {
    return records.remaining() >= HEADER_BYTES && records.remaining() >= getRecordBytes(records);
  }

  /** Encrypts as much of {@code source} as fits into {@code records}. */
  void encryptRecords(ByteBuffer source, ByteBuffer records) throws SSLException {
    int limit = source.limit();
    while (records.remaining() >= MIN_SPACE_BYTES && (source.hasRemaining() || needsWrap)) {
      needsWrap = false;
      source.limit(Math.min(limit, source.position() + MAX_PLAINTEXT_BYTES));
      handleResult(engine.wrap(source, records));
      source.limit(limit);
    }
  }

  /**
   * Decrypts the complete record at the start of {@code records}, for which {@code target} has
   * space. Returns false if the session has a message of its own to send, which {@link
   * #encryptRecords} produces.
   */
  boolean decryptRecord(ByteBuffer records, ByteBuffer target) throws SSLException {
    int limit = records.limit();
    records.limit(records.position() + getRecordBytes(records));
    SSLEngineResult result = engine.unwrap(records, target);
    records.limit(limit);
    handleResult(result);
    if (isStalled && result.bytesConsumed() == 0) {
      throw new SSLException("the TLS session accepts no further record: " + result);
    }
    isStalled = result.bytesConsumed() == 0;
    if (result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
      needsWrap = true;
      return false;
    }
    return true;
  }

  /** No other call may be running or follow. */
  void close() {
    ReferenceCountUtil.release(engine);
  }

  private static int getRecordBytes(ByteBuffer records) throws SSLException {
    int lengthBytes = records.getChar(records.position() + HEADER_BYTES - Character.BYTES);
    if (lengthBytes > MAX_CIPHERTEXT_BYTES) {
      throw new SSLException(
          "a TLS record has lengthBytes="
              + lengthBytes
              + "; expected at most "
              + MAX_CIPHERTEXT_BYTES);
    }
    return HEADER_BYTES + lengthBytes;
  }

  private void handleResult(SSLEngineResult result) throws SSLException {
    if (result.getStatus() != SSLEngineResult.Status.OK) {
      throw new SSLException("the TLS session has status=" + result.getStatus());
    }
    if (result.getHandshakeStatus() == HandshakeStatus.NEED_TASK) {
      for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
        task.run();
      }
    }
  }
}
