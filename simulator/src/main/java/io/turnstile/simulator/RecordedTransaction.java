package io.turnstile.simulator;

import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.transaction.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One attempt of a transaction, with the accesses that the reference model replays at commit. */
final class RecordedTransaction {
  /** A savepoint, and the number of accesses before it. */
  record Savepoint(Transaction.Savepoint savepoint, int accessCount, int grantCount) {}

  /** An explicit lock, and the simulated time at which the client learned of it. */
  record Grant(byte[] key, long timeNanos) {}

  private final Transaction transaction;
  private final List<Access> accesses = new ArrayList<>();
  private final List<Grant> grants = new ArrayList<>();

  RecordedTransaction(Transaction transaction) {
    this.transaction = transaction;
  }

  /** Returns the transaction, for the operations that neither read nor write. */
  Transaction getDelegate() {
    return transaction;
  }

  List<Access> getAccesses() {
    return List.copyOf(accesses);
  }

  void recordGrant(byte[] key, long timeNanos) {
    if (grants.stream().noneMatch(grant -> Arrays.equals(grant.key(), key))) {
      grants.add(new Grant(key, timeNanos));
    }
  }

  /**
   * Returns the locks on which a client could have relied. It has no result before the snapshot is
   * strict, and a retry may lock relations instead of keys.
   */
  List<Grant> getVisibleGrants() {
    return transaction.isSnapshotStrict() && !transaction.isRetry()
        ? List.copyOf(grants)
        : List.of();
  }

  byte @Nullable [] get(byte[] key) {
    byte[] value = transaction.get(key);
    accesses.add(new Access.Read(key, value));
    return value;
  }

  void readExistence(byte[] key) {
    accesses.add(new Access.Existence(key, transaction.containsKey(key)));
  }

  void scanRange(KeyRange range, boolean isReverse) {
    accesses.add(
        new Access.Scan(range, ReferenceModel.hashEntries(transaction.scan(range, isReverse))));
  }

  void put(byte[] key, byte[] value) {
    transaction.put(key, value);
    accesses.add(new Access.Write(new Mutation(Mutation.Kind.PUT, key, value)));
  }

  void delete(byte[] key) {
    transaction.delete(key);
    accesses.add(new Access.Write(new Mutation(Mutation.Kind.DELETE, key, new byte[0])));
  }

  void deleteRange(KeyRange range) {
    transaction.deleteRange(range);
    accesses.add(
        new Access.Write(new Mutation(Mutation.Kind.DELETE_RANGE, range.start(), range.end())));
  }

  Savepoint createSavepoint() {
    return new Savepoint(transaction.createSavepoint(), accesses.size(), grants.size());
  }

  /** Also drops the later reads from the record, because they may have seen the later writes. */
  void rollbackTo(Savepoint savepoint) {
    transaction.rollbackTo(savepoint.savepoint());
    grants.subList(savepoint.grantCount(), grants.size()).clear();
    accesses.subList(savepoint.accessCount(), accesses.size()).clear();
  }

  CompletableFuture<Void> restartFrom(Savepoint savepoint) {
    accesses.subList(savepoint.accessCount(), accesses.size()).clear();
    return transaction.restartFrom(savepoint.savepoint());
  }
}
