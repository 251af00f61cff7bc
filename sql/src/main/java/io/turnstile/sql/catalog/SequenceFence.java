package io.turnstile.sql.catalog;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.function.FunctionContext;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.Transaction;
import java.nio.ByteBuffer;

/**
 * Keeps a transaction that has repositioned a sequence from committing if another session takes a
 * value of the new range meanwhile. Others use the old counter until that commit. The blocks that
 * reach into the range are therefore revoked, and a reservation that does is a conflict.
 */
public final class SequenceFence {
  /** Not the counters' relation, in which a large transaction would otherwise stage its read. */
  private static final long RELATION_ID = 5;

  private static final long BLOCK_END_COMPONENT = 0;
  private static final long REVOCATION_COMPONENT = 1;

  private SequenceFence() {}

  /** Accompanies the change of {@code sequence} to {@code changed} in {@code transaction}. */
  public static void addFence(
      SequenceDefinition sequence,
      SequenceDefinition changed,
      CounterAllocator counters,
      Transaction transaction,
      FunctionContext context) {
    record Watch(long counterId, long watchedCount, long revokedCount) {}
    counters.awaitReservation(sequence.origin().counterId(), transaction.isRetry(), context);
    Watch watch =
        context.await(
            counters.runAsync(
                internal -> {
                  SequenceDefinition committed = findCommittedDefinition(sequence, internal);
                  long counterId = committed.origin().counterId();
                  long safeCount = committed.countValuesBefore(changed);
                  long watchedCount = CounterAllocator.watchCounter(counterId, safeCount, internal);
                  revokeOtherNodes(counterId, safeCount, internal);
                  return new Watch(
                      counterId, watchedCount, watchedCount > safeCount ? watchedCount : 0);
                }));
    counters.revokeNumbers(watch.counterId, watch.revokedCount);
    if (transaction.isRetry()) {
      // Its next attempt can lock only a key that this one has read too.
      counters.countUsedNumbers(watch.counterId, transaction, context);
    }
    CounterAllocator.readMarker(watch.counterId, watch.watchedCount, transaction);
  }

  /**
   * An earlier change of the fenced transaction has a counter, and perhaps a name, that nobody else
   * sees. A first counter needs no lookup, which would scan the catalog for each new sequence.
   */
  private static SequenceDefinition findCommittedDefinition(
      SequenceDefinition sequence, Transaction internal) {
    return sequence.origin().counterId() == sequence.id()
        ? sequence
        : new Catalog(internal).findSameSequence(sequence).orElse(sequence);
  }

  /** This node's key stays as it is, because the fenced transaction may have read it. */
  private static void revokeOtherNodes(long counterId, long safeCount, Transaction transaction) {
    byte[] prefix = startKey(counterId, BLOCK_END_COMPONENT).toByteArray();
    try (KeyValueIterator ends = transaction.scan(KeyRange.ofPrefix(prefix), false)) {
      while (ends.advance()) {
        long nodeId = KeyLayout.readInteger(ends.getKey(), prefix.length);
        if (nodeId != getNodeId(transaction)
            && ByteBuffer.wrap(ends.getValue()).getLong() > safeCount) {
          transaction.put(encodeKey(counterId, REVOCATION_COMPONENT, nodeId), ends.getValue());
        }
      }
    }
  }

  /** Records that this node's blocks of the counter end at {@code end}, exclusively. */
  static void recordBlockEnd(long counterId, long end, Transaction transaction) {
    transaction.put(
        encodeKey(counterId, BLOCK_END_COMPONENT, getNodeId(transaction)),
        ByteBuffer.allocate(Long.BYTES).putLong(end).array());
  }

  /** Returns the count below which this node must not use its blocks of the counter. */
  public static long readRevokedCount(long counterId, Transaction transaction) {
    byte[] value =
        transaction.get(encodeKey(counterId, REVOCATION_COMPONENT, getNodeId(transaction)));
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  private static long getNodeId(Transaction transaction) {
    return transaction.getLogKey().nodeId();
  }

  private static BinaryWriter startKey(long counterId, long component) {
    BinaryWriter key = KeyLayout.startKey(RELATION_ID);
    KeyLayout.writeInteger(key, counterId);
    KeyLayout.writeInteger(key, component);
    return key;
  }

  private static byte[] encodeKey(long counterId, long component, long nodeId) {
    BinaryWriter key = startKey(counterId, component);
    KeyLayout.writeInteger(key, nodeId);
    return key.toByteArray();
  }
}
