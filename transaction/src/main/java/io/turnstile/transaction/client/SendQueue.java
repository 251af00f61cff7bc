package io.turnstile.transaction.client;

import io.turnstile.sequencer.protocol.CommitBytes;
import io.turnstile.sequencer.protocol.CommitProtocol;
import io.turnstile.sequencer.protocol.CommitProtocol.Request;
import io.turnstile.sequencer.protocol.Operation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operations that wait for a session or for the sequencer's credit. Bulk commits have their own
 * queue, which all other operations overtake. Owned by the origin's event loop.
 */
final class SendQueue {
  /** A whole operation, or one of its fragments. */
  record Part(Operation operation, long sizeBytes, boolean isLast) {}

  /** After this many bytes of other operations, a bulk commit sends one part. */
  private static final int MAX_OVERTAKING_BYTES = 64 << 10;

  private final Deque<PendingOperation> smallOperations = new ArrayDeque<>();
  private final Deque<PendingOperation> bulkCommits = new ArrayDeque<>();
  private long overtakingBytes;
  private CommitBytes sentBytes = CommitBytes.ZERO;
  private CommitBytes credit = CommitProtocol.INITIAL_CREDIT;

  boolean isEmpty() {
    return smallOperations.isEmpty() && bulkCommits.isEmpty();
  }

  void addFirst(PendingOperation pending) {
    getQueue(pending).addFirst(pending);
  }

  void addLast(PendingOperation pending) {
    getQueue(pending).addLast(pending);
  }

  /** Returns the next operation that the credit allows, if any. */
  @Nullable PendingOperation findSendable() {
    PendingOperation small = sentBytes.small() < credit.small() ? smallOperations.peek() : null;
    PendingOperation bulk = sentBytes.bulk() < credit.bulk() ? bulkCommits.peek() : null;
    return bulk != null && (small == null || overtakingBytes >= MAX_OVERTAKING_BYTES)
        ? bulk
        : small;
  }

  /** Removes {@code pending}, the result of {@link #findSendable}. */
  void removeFirst(PendingOperation pending) {
    getQueue(pending).removeFirst();
    pending.discardEncoding();
  }

  /**
   * Returns {@code pending}, the result of {@link #findSendable}, or its next fragment if it
   * exceeds {@code maxBytes}. With its last part it is removed, and counted as sent.
   */
  Part pollPart(PendingOperation pending, int maxBytes) {
    boolean isBulk = CommitBytes.isBulk(pending.writeBytes);
    Part part;
    if (pending.encodedRequest == null && pending.messageBytes <= maxBytes) {
      part = new Part(pending.operation, pending.messageBytes, true);
    } else {
      if (pending.encodedRequest == null) {
        pending.encodedRequest = Request.CODEC.encode(new Request(0, pending.operation));
      }
      byte[] encoded = pending.encodedRequest;
      int offset = pending.fragmentOffset;
      pending.fragmentOffset = Math.min(offset + maxBytes, encoded.length);
      var fragment =
          new Operation.Fragment(
              isBulk,
              encoded.length,
              offset,
              Arrays.copyOfRange(encoded, offset, pending.fragmentOffset));
      part = new Part(fragment, fragment.bytes().length, fragment.isLast());
    }
    overtakingBytes = isBulk || bulkCommits.isEmpty() ? 0 : overtakingBytes + part.sizeBytes();
    if (part.isLast()) {
      removeFirst(pending);
      sentBytes = sentBytes.plusCommit(pending.writeBytes);
    }
    return part;
  }

  CommitBytes getSentBytes() {
    return sentBytes;
  }

  void setCredit(CommitBytes newCredit) {
    credit = newCredit;
  }

  /** Prepares for the next session, for which the queued operations wait from {@code nowNanos}. */
  void resetSession(long nowNanos, long term) {
    sentBytes = CommitBytes.ZERO;
    credit = CommitProtocol.INITIAL_CREDIT;
    Stream.concat(smallOperations.stream(), bulkCommits.stream())
        .forEach(
            pending -> {
              pending.recordSessionLoss(nowNanos, term);
              pending.discardEncoding();
            });
  }

  /** Removes and returns the operations that satisfy {@code condition}. */
  List<PendingOperation> removeMatching(Predicate<PendingOperation> condition) {
    List<PendingOperation> removed = new ArrayList<>();
    for (Deque<PendingOperation> queue : List.of(smallOperations, bulkCommits)) {
      queue.stream().filter(condition).forEach(removed::add);
      queue.removeIf(condition);
    }
    return removed;
  }

  private Deque<PendingOperation> getQueue(PendingOperation pending) {
    return CommitBytes.isBulk(pending.writeBytes) ? bulkCommits : smallOperations;
  }
}
