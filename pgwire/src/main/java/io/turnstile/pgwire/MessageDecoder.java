package io.turnstile.pgwire;

import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Splits a connection's bytes into messages. A message that exceeds a limit is reported as soon as
 * its header arrives, and its body is skipped. {@code CopyData} of any size is passed on in chunks.
 * Confined to the connection's task.
 */
final class MessageDecoder {
  static final int MAX_MESSAGE_BYTES = 32 << 20;
  static final int MAX_UNAUTHENTICATED_MESSAGE_BYTES = 10_000;
  static final int COPY_CHUNK_BYTES = 64 << 10;

  /** The buffers of a connection's input; see {@link #getInputMemory}. */
  private static final int INPUT_ALLOWANCE_BYTES = 64 << 10;

  /** Smaller messages are not charged: a connection decodes one at a time. */
  private static final int MIN_CHARGED_MESSAGE_BYTES = 1 << 10;

  /** Smaller messages are charged to {@link #inputMemory}, so they pass a full budget. */
  private static final int MIN_BUDGETED_MESSAGE_BYTES = 16 << 10;

  /** The body, the decoded text or values, and their copy in a row or token list. */
  private static final int HEAP_BYTES_PER_MESSAGE_BYTE = 3;

  private static final int MAX_PLAUSIBLE_LENGTH = 1 << 30;
  private static final int LENGTH_SIZE_BYTES = 4;

  private final MemoryBudget budget;
  private final HeapAccount inputMemory;
  private final ByteBuffer header = ByteBuffer.allocate(1 + LENGTH_SIZE_BYTES);
  private boolean isStartupExpected = true;
  private boolean isAuthenticated;
  private MessageType type = MessageType.STARTUP;

  /** The part of the current message that is neither skipped nor in {@link #body}. */
  private int remainingBytes;

  private @Nullable ByteBuffer body;
  private boolean isSkipping;
  private long reservedBytes;

  /** The share of {@link #inputMemory} of the last message, until {@link #releaseMessage}. */
  private int chargedBytes;

  MessageDecoder(MemoryBudget budget) {
    this.budget = budget;
    inputMemory = new HeapAccount(budget, INPUT_ALLOWANCE_BYTES);
  }

  /** Returns the account for the buffers in front of this decoder, which it shares. */
  HeapAccount getInputMemory() {
    return inputMemory;
  }

  /** Declares that the last message is no longer in use. The next header implies that. */
  void releaseMessage() {
    // A statement can end while a part of its CopyData is still missing.
    if (body == null && (remainingBytes == 0 || isSkipping)) {
      inputMemory.release(chargedBytes);
      chargedBytes = 0;
    }
  }

  /** Declares that later messages have a type byte. */
  void endStartup() {
    isStartupExpected = false;
  }

  /** Lifts the size limit for unauthenticated clients. */
  void markAuthenticated() {
    isAuthenticated = true;
  }

  /** Consumes {@code input} up to the end of the next message; returns null if it ends first. */
  @Nullable Message decodeMessage(ByteBuffer input) {
    if (type == MessageType.INVALID) {
      input.position(input.limit());
      return null;
    }
    if (isSkipping) {
      int count = Math.min(remainingBytes, input.remaining());
      input.position(input.position() + count);
      remainingBytes -= count;
      if (remainingBytes > 0) {
        return null;
      }
      isSkipping = false;
    }
    if (body == null && remainingBytes == 0) {
      header.limit(isStartupExpected ? LENGTH_SIZE_BYTES : header.capacity());
      if (!fillBuffer(header, input)) {
        return null;
      }
      SqlException rejection = parseHeader();
      if (rejection != null) {
        isSkipping = true;
        return Message.createRejected(type, rejection);
      }
    }
    if (body == null) {
      body =
          ByteBuffer.allocate(
              type == MessageType.COPY_DATA
                  ? Math.min(remainingBytes, COPY_CHUNK_BYTES)
                  : remainingBytes);
      remainingBytes -= body.capacity();
    }
    if (!fillBuffer(body, input)) {
      return null;
    }
    var message = new Message(type, body.array(), reservedBytes, null);
    body = null;
    reservedBytes = 0;
    return message;
  }

  /** Releases the reservation of an incomplete message. */
  void close() {
    body = null;
    remainingBytes = 0;
    releaseMessage();
    budget.release(reservedBytes);
    reservedBytes = 0;
    type = MessageType.INVALID;
  }

  private @Nullable SqlException parseHeader() {
    byte code = header.get(0);
    int length = header.getInt(isStartupExpected ? 0 : 1);
    header.clear();
    releaseMessage();
    type = isStartupExpected ? MessageType.STARTUP : MessageType.fromCode(code);
    if (type == MessageType.INVALID) {
      return Message.createViolation("invalid frontend message type " + (code & 0xff));
    }
    int maxLength = isAuthenticated ? MAX_PLAUSIBLE_LENGTH : MAX_UNAUTHENTICATED_MESSAGE_BYTES;
    if (length < LENGTH_SIZE_BYTES || length > maxLength) {
      type = MessageType.INVALID;
      return Message.createViolation(
          "invalid message length " + length + "; expected 4 to " + maxLength);
    }
    remainingBytes = length - LENGTH_SIZE_BYTES;
    if (type == MessageType.COPY_DATA || remainingBytes < MIN_BUDGETED_MESSAGE_BYTES) {
      return chargeBody(Math.min(remainingBytes, COPY_CHUNK_BYTES));
    }
    if (remainingBytes > MAX_MESSAGE_BYTES) {
      return new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "message of "
              + remainingBytes
              + " bytes exceeds the limit of "
              + MAX_MESSAGE_BYTES
              + " bytes");
    }
    long requiredBytes = (long) remainingBytes * HEAP_BYTES_PER_MESSAGE_BYTE;
    if (!budget.tryReserve(requiredBytes)) {
      return Reservations.createExhaustedError(
          budget, requiredBytes, "a message of " + remainingBytes + " bytes");
    }
    reservedBytes = requiredBytes;
    return null;
  }

  private @Nullable SqlException chargeBody(int sizeBytes) {
    if (sizeBytes >= MIN_CHARGED_MESSAGE_BYTES) {
      if (!inputMemory.tryReserve(sizeBytes)) {
        return inputMemory.createExhaustedError(
            sizeBytes, "a message of " + remainingBytes + " bytes");
      }
      chargedBytes = sizeBytes;
    }
    return null;
  }

  /** Returns whether {@code target} is full. */
  private static boolean fillBuffer(ByteBuffer target, ByteBuffer input) {
    var _ = ByteStream.transferBytes(input, target);
    return !target.hasRemaining();
  }
}
