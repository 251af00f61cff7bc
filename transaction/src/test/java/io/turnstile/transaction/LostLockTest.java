package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static io.turnstile.transaction.TestKeys.decodeValue;
import static io.turnstile.transaction.TestKeys.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.transaction.TransactionException.Reason;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The holder runs on node 1. Nobody else writes its row, so no conflict reveals the loss. */
final class LostLockTest {
  enum Fault {
    PARTITION,
    FAILOVER,
    IDLE_TIMEOUT
  }

  private static final byte[] LOCKED_KEY = createKey(1, 1);
  private static final byte[] OTHER_KEY = createKey(1, 2);

  private final TestCluster cluster = new TestCluster(1, 3, 1024, TransactionLimits.DEFAULT);
  private final Transaction waiter = cluster.beginStrict(2);
  private final Transaction holder = cluster.beginStrict(1);

  @ParameterizedTest
  @EnumSource
  void readerThatLostItsLockDoesNotCommit(Fault fault) {
    lockKey(holder, LOCKED_KEY);
    takeOverLock(fault);
    cluster.assertFails(holder.commit(), Reason.CONFLICT);
  }

  @ParameterizedTest
  @EnumSource
  void writerThatLostItsLockDoesNotCommitButItsRetryDoes(Fault fault) {
    lockKey(holder, LOCKED_KEY);
    holder.put(LOCKED_KEY, encodeValue(1));
    takeOverLock(fault);
    cluster.assertFails(holder.commit(), Reason.CONFLICT);
    assertThat(cluster.beginStrict(0).get(LOCKED_KEY)).isNull();

    Transaction retry = cluster.simulation.await(holder.retry());
    lockKey(retry, LOCKED_KEY);
    retry.put(LOCKED_KEY, encodeValue(2));
    cluster.simulation.await(retry.commit());
    assertThat(decodeValue(cluster.beginStrict(0).get(LOCKED_KEY))).isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource
  void secondGrantDoesNotHideTheLoss(Fault fault) {
    cluster.simulation.await(holder.lockAvailable(List.of(LOCKED_KEY), 1));
    takeOverLock(fault);
    lockKey(holder, LOCKED_KEY);
    holder.put(OTHER_KEY, encodeValue(1));
    cluster.assertFails(holder.commit(), Reason.CONFLICT);
  }

  @ParameterizedTest
  @EnumSource
  void explicitLockOnARowThatAWriteHasLockedCounts(Fault fault) {
    cluster.simulation.await(holder.lockForWrite(List.of(LOCKED_KEY)));
    lockKey(holder, LOCKED_KEY);
    holder.rollbackTo(holder.createSavepoint());
    takeOverLock(fault);
    cluster.assertFails(holder.commit(), Reason.CONFLICT);
  }

  @ParameterizedTest
  @EnumSource
  void lossOfARolledBackOrImplicitLockIsHarmless(Fault fault) {
    cluster.simulation.await(holder.lockForWrite(List.of(createKey(1, 3))));
    Transaction.Savepoint savepoint = holder.createSavepoint();
    lockKey(holder, LOCKED_KEY);
    takeOverLock(fault);
    holder.rollbackTo(savepoint);
    lockKey(holder, LOCKED_KEY);
    holder.put(LOCKED_KEY, encodeValue(1));
    cluster.simulation.await(holder.commit());
    assertThat(decodeValue(cluster.beginStrict(0).get(LOCKED_KEY))).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource
  void explicitLockUnderATableLockCounts(Fault fault) {
    cluster.simulation.await(holder.lockRelations(Set.of(1L)));
    lockKey(holder, LOCKED_KEY);
    takeOverLock(fault);
    cluster.assertFails(holder.commit(), Reason.CONFLICT);
  }

  @Test
  void tableLockDoesNotShareAnExplicitLock() {
    Transaction.Savepoint start = waiter.createSavepoint();
    lockKey(waiter, LOCKED_KEY);
    holder.setLockTimeout(Optional.of(Duration.ofSeconds(1)));
    cluster.assertFails(holder.lockRelations(Set.of(1L)), Reason.LOCK_NOT_AVAILABLE);
    cluster.assertFails(holder.lock(List.of(LOCKED_KEY), false), Reason.LOCK_NOT_AVAILABLE);

    waiter.rollbackTo(start);
    cluster.simulation.await(holder.lockRelations(Set.of(1L)));
    lockKey(holder, OTHER_KEY);
    cluster.assertFails(waiter.lock(List.of(OTHER_KEY), false), Reason.LOCK_NOT_AVAILABLE);
  }

  @ParameterizedTest(name = "hasWrites={0}")
  @ValueSource(booleans = {false, true})
  void deposedSequencerConfirmsNoLock(boolean hasWrites) {
    lockKey(holder, LOCKED_KEY);
    if (hasWrites) {
      holder.put(OTHER_KEY, encodeValue(1));
    }
    cluster.electLeader(2, Duration.ofSeconds(2));
    cluster.assertFails(holder.commit(), Reason.CONFLICT);
  }

  @Test
  void readerConfirmsAndReleasesItsLockInOneRequest() {
    lockKey(holder, LOCKED_KEY);
    cluster.simulation.await(holder.commit());
    assertThat(holder.confirmRelease()).isCompleted();
    assertThat(cluster.simulation.await(waiter.lock(List.of(LOCKED_KEY), false))).isTrue();
  }

  private void lockKey(Transaction transaction, byte[] key) {
    cluster.simulation.await(transaction.lock(List.of(key), true));
  }

  /** Lets {@link #waiter} lock the holder's key and commit. */
  private void takeOverLock(Fault fault) {
    String host = cluster.nodes.get(1).descriptor.peerAddress().host();
    switch (fault) {
      case PARTITION -> cluster.links.isolateHost(host);
      case FAILOVER -> {
        cluster.electLeader(2, Duration.ZERO);
        cluster.simulation.runFor(Duration.ofSeconds(1));
      }
      case IDLE_TIMEOUT -> holder.setIdle(Optional.of(Duration.ofSeconds(1)));
    }
    lockKey(waiter, LOCKED_KEY);
    cluster.simulation.await(waiter.commit());
    cluster.links.unblockAll();
    holder.setActive();
  }
}
