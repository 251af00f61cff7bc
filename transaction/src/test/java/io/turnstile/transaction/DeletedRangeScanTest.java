package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static io.turnstile.transaction.TestKeys.decodeValue;
import static io.turnstile.transaction.TestKeys.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyRange;
import io.turnstile.storage.KeyValueIterator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Scans of a transaction that has deleted enough leading keys for later scans to skip them. */
final class DeletedRangeScanTest {
  private static final KeyRange RANGE = KeyRange.ofPrefix(createKey(1));
  private static final int DELETED_KEY_COUNT = 50;

  private final TestCluster cluster = new TestCluster(1, 3, 1024, TransactionLimits.DEFAULT);

  @BeforeEach
  void storeKeys() {
    Transaction load = cluster.beginStrict(1);
    for (int i = 0; i <= DELETED_KEY_COUNT; i++) {
      load.put(createKey(1, i), encodeValue(i));
    }
    cluster.simulation.await(load.commit());
  }

  @Test
  void putIntoASkippedRangeIsVisible() {
    Transaction transaction = cluster.beginStrict(1);
    deleteLeadingKeys(transaction, 1);
    assertThat(readFirstValue(transaction)).isEqualTo(DELETED_KEY_COUNT);
    transaction.put(createKey(1, 7), encodeValue(7));
    assertThat(readFirstValue(transaction)).isEqualTo(7);
  }

  @Test
  void rollbackRestoresASkippedRange() {
    Transaction transaction = cluster.beginStrict(1);
    Transaction.Savepoint start = transaction.createSavepoint();
    deleteLeadingKeys(transaction, 1);
    assertThat(readFirstValue(transaction)).isEqualTo(DELETED_KEY_COUNT);
    transaction.rollbackTo(start);
    // Restores the write count at which the range was empty.
    deleteLeadingKeys(transaction, 2);
    assertThat(readFirstValue(transaction)).isZero();
  }

  @Test
  void scanFromBeforeAPutRecordsNoRange() {
    Transaction transaction = cluster.beginStrict(1);
    deleteLeadingKeys(transaction, 1);
    try (KeyValueIterator earlierScan = transaction.scan(RANGE, false)) {
      transaction.put(createKey(1, 7), encodeValue(7));
      assertThat(earlierScan.advance()).isTrue();
    }
    assertThat(readFirstValue(transaction)).isEqualTo(7);
  }

  @Test
  void insertIntoASkippedRangeConflictsAfterItsFirstReadIsDiscarded() {
    Transaction transaction = cluster.beginStrict(1);
    deleteLeadingKeys(transaction, 1);
    Transaction.Savepoint start = transaction.createSavepoint();
    assertThat(readFirstValue(transaction)).isEqualTo(DELETED_KEY_COUNT);
    transaction.discardReadsAtRollback(start);
    transaction.rollbackTo(start);
    assertThat(readFirstValue(transaction)).isEqualTo(DELETED_KEY_COUNT);
    cluster.commitPut(2, createKey(1, 7, 1), 7);
    cluster.assertFails(transaction.commit(), TransactionException.Reason.CONFLICT);
  }

  private static void deleteLeadingKeys(Transaction transaction, long relationId) {
    for (int i = 0; i < DELETED_KEY_COUNT; i++) {
      transaction.delete(createKey(relationId, i));
    }
  }

  private static long readFirstValue(Transaction transaction) {
    try (KeyValueIterator entries = transaction.scan(RANGE, false)) {
      assertThat(entries.advance()).isTrue();
      return decodeValue(entries.getValue());
    }
  }
}
