package io.turnstile.transport;

import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.internal.tcnative.Buffer;
import io.netty.internal.tcnative.SSL;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;

/**
 * The record layer of a TLS session whose handshake is complete. One thread may encrypt while
 * another decrypts. All buffers are direct.
 */
abstract sealed class RecordCipher {
  private static final int HEADER_BYTES = 5;
  private static final int MAX_PLAINTEXT_BYTES = 16 << 10;
  private static final int MAX_CIPHERTEXT_BYTES = MAX_PLAINTEXT_BYTES + 256;

  /** Space for a record, and for a key update or session ticket before it. */
  private static final int MIN_SPACE_BYTES = 18 << 10;

  /** Works with any provider. */
  private static final class EngineCipher extends RecordCipher {
    EngineCipher(SSLEngine engine) {
      super(engine);
    }

    @Override
    void encryptRecords(ByteBuffer source, ByteBuffer records) throws SSLException {
      while (records.remaining() >= MIN_SPACE_BYTES
          && (source.hasRemaining() || engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP)) {
        handleResult(engine.wrap(source, records));
      }
    }

    @Override
    boolean decryptRecords(ByteBuffer records, ByteBuffer target) throws SSLException {
      int limit = records.limit();
      records.limit(records.position() + getRecordBytes(records));
      handleResult(engine.unwrap(records, target));
      records.limit(limit);
      return engine.getHandshakeStatus() != HandshakeStatus.NEED_WRAP;
    }

    @Override
    boolean canDecrypt(ByteBuffer records) throws SSLException {
      return records.remaining() >= HEADER_BYTES && records.remaining() >= getRecordBytes(records);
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
      for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
        task.run();
      }
    }
  }

  /**
   * Calls BoringSSL once for each record. Netty's engine adds several native calls to each, in
   * large methods that a joiner has to compile; see journal/bulk-path.md.
   */
  private static final class BoringSslCipher extends RecordCipher {
    private final long ssl;

    /** Replaces the engine's own, so that the engine can only be released. */
    private final long bio;

    BoringSslCipher(ReferenceCountedOpenSslEngine engine) {
      super(engine);
      ssl = engine.sslPointer();
      bio = SSL.bioNewByteBuffer(ssl, MIN_SPACE_BYTES - MAX_CIPHERTEXT_BYTES);
    }

    @Override
    synchronized void encryptRecords(ByteBuffer source, ByteBuffer records) throws SSLException {
      long sourceAddress = Buffer.address(source);
      int position = source.position();
      int spaceBytes = records.remaining();
      SSL.bioSetByteBuffer(bio, Buffer.address(records) + records.position(), spaceBytes, true);
      while (position < source.limit() && spaceBytes >= MIN_SPACE_BYTES) {
        int byteCount =
            SSL.writeToSSL(
                ssl,
                sourceAddress + position,
                Math.min(MAX_PLAINTEXT_BYTES, source.limit() - position));
        if (byteCount <= 0) {
          throw createFailure(byteCount);
        }
        position += byteCount;
        spaceBytes = SSL.bioLengthByteBuffer(bio);
      }
      SSL.bioClearByteBuffer(bio);
      source.position(position);
      records.position(records.limit() - spaceBytes);
    }

    @Override
    synchronized boolean decryptRecords(ByteBuffer records, ByteBuffer target) throws SSLException {
      long targetAddress = Buffer.address(target);
      int position = target.position();
      SSL.bioSetByteBuffer(
          bio, Buffer.address(records) + records.position(), records.remaining(), false);
      // Each call has space for a whole record, so no plaintext stays inside the library.
      while (target.limit() - position >= MAX_PLAINTEXT_BYTES) {
        int byteCount = SSL.readFromSSL(ssl, targetAddress + position, MAX_PLAINTEXT_BYTES);
        if (byteCount > 0) {
          position += byteCount;
        } else if (SSL.getError(ssl, byteCount) == SSL.SSL_ERROR_WANT_READ) {
          break;
        } else {
          throw createFailure(byteCount);
        }
      }
      records.position(records.limit() - SSL.bioLengthByteBuffer(bio));
      SSL.bioClearByteBuffer(bio);
      target.position(position);
      return true;
    }

    /** The library keeps the start of an incomplete record. */
    @Override
    boolean canDecrypt(ByteBuffer records) {
      return records.hasRemaining();
    }

    private SSLException createFailure(int result) {
      String message =
          "the TLS session has errorCode=" + SSL.getError(ssl, result) + ": " + SSL.getLastError();
      SSL.clearError();
      SSL.bioClearByteBuffer(bio);
      return new SSLException(message);
    }
  }

  final SSLEngine engine;

  private RecordCipher(SSLEngine engine) {
    this.engine = engine;
  }

  /** Takes over one reference to {@code engine}, which must hold no unread or unsent bytes. */
  static RecordCipher takeOver(SSLEngine engine) {
    return engine instanceof ReferenceCountedOpenSslEngine nativeEngine
        ? new BoringSslCipher(nativeEngine)
        : new EngineCipher(engine);
  }

  /** Returns whether {@link #decryptRecords} would consume some of {@code records}. */
  abstract boolean canDecrypt(ByteBuffer records) throws SSLException;

  /** Encrypts as much of {@code source} as fits into {@code records}. */
  abstract void encryptRecords(ByteBuffer source, ByteBuffer records) throws SSLException;

  /**
   * Decrypts some of {@code records} into {@code target}, which has space for at least one. Returns
   * false if the session has a message of its own to send, which {@link #encryptRecords} produces.
   */
  abstract boolean decryptRecords(ByteBuffer records, ByteBuffer target) throws SSLException;

  /** No other call may be running or follow. */
  final void close() {
    ReferenceCountUtil.release(engine);
  }
}
