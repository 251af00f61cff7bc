package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static io.turnstile.transaction.TestKeys.decodeValue;
import static io.turnstile.transaction.TestKeys.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.turnstile.transaction.snapshot.Prefetcher;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class PrefetcherTest {
  private static final byte[] KEY = createKey(1, 1);

  private final TestCluster cluster = new TestCluster(1, 3, 1024, TransactionLimits.DEFAULT);
  private Transaction transaction;
  private List<Prefetcher.Entry> entries;

  @BeforeEach
  void prefetchKey() {
    cluster.commitPut(1, KEY, 1);
    transaction = cluster.beginStrict(1);
    entries = List.of(transaction.getPrefetcher().tryRead(KEY));
  }

  @Test
  void entryReplacesTheReadOfOnlyItsKey() {
    transaction.setPrefetchedEntries(entries);
    assertThat(transaction.get(createKey(1, 2))).isNull();
    cluster.nodes.get(1).replica.readListener = () -> fail("the store was read");
    assertThat(decodeValue(transaction.get(KEY))).isEqualTo(1);
  }

  @Test
  void entryHidesNoOwnWrite() {
    transaction.put(KEY, encodeValue(2));
    transaction.setPrefetchedEntries(entries);
    assertThat(decodeValue(transaction.get(KEY))).isEqualTo(2);
  }

  @Test
  void entryOfAnEarlierSnapshotIsIgnored() {
    cluster.commitPut(2, KEY, 2);
    cluster.simulation.await(transaction.moveToCurrentSnapshot());
    transaction.setPrefetchedEntries(entries);
    assertThat(decodeValue(transaction.get(KEY))).isEqualTo(2);
  }

  @Test
  void readOfAnEntryIsValidated() {
    transaction.setPrefetchedEntries(entries);
    transaction.put(createKey(1, 2), transaction.get(KEY));
    cluster.commitPut(2, KEY, 2);
    cluster.assertFails(transaction.commit(), TransactionException.Reason.CONFLICT);
  }

  @Test
  void largeValueAndFailureGiveNoEntry() {
    cluster.simulation.await(cluster.runWithRetries(1, writer -> writer.put(KEY, new byte[5000])));
    assertThat(cluster.beginStrict(1).getPrefetcher().tryRead(KEY)).isNull();
    cluster.nodes.get(1).replica.closeShard();
    assertThat(transaction.getPrefetcher().tryRead(KEY)).isNull();
  }
}
