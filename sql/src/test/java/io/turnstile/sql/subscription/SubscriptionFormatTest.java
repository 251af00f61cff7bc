package io.turnstile.sql.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.sql.TestTransactionManager;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.snapshot.Keys;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class SubscriptionFormatTest {
  @Test
  void recordsHaveTheirStoredBytesAndAreDeletedTogether() {
    var subscription =
        new Subscription(
            "s",
            20,
            "o",
            new Subscription.Connection("c", "r"),
            List.of("p"),
            Optional.of("l"),
            true,
            2,
            3);
    var store = new SubscriptionStore(subscription.id());
    try (var transactions = new TestTransactionManager();
        Transaction transaction = transactions.begin(new Freshness.Strict()).join()) {
      SubscriptionStore.putSubscription(transaction, subscription);
      store.putPosition(transaction, new SourcePosition("7", 1, 300));
      store.putFence(transaction, new SubscriptionStore.Fence(new UUID(1, 2)));
      store.putStatus(transaction, new WorkerStatus(1, 2, 3, 4, "e"));
      store.putLastCommit(transaction, new SourceCommit(299, Optional.of(5L)));
      store.putMarker(transaction, new SourceMarker(Optional.of(new UUID(3, 4)), 301));
      store.putClosedObject(transaction, new MigrationFence.ClosedObject(22, "a", "q", 7));
      store.putTable(
          transaction,
          new SubscribedTable(
              new SubscribedTable.Source(9, "a", "t"),
              21,
              SubscribedTable.State.INCOMPLETE,
              List.of("k"),
              1,
              2,
              3),
          List.of(new CopyPart(9, 1, List.of("1"), List.of(), 5, true)));
      assertThat(readEntries(transaction))
          .containsExactly(
              "150b1414017300 010173" + "14016f01630172" + "010170" + "01016c" + "010203",
              "150b1415011514 01013701ac02",
              "150b1415021514 0100000000000000010000000000000002",
              "150b1415031514 01010203040165",
              "150b14150415141509 0109016101741502" + "01016b010203",
              "150b141505151415091501 010901010131000501",
              "150b1415061514 01ab020105",
              "150b1415071514 010100000000000000030000000000000004ad02",
              "150b14150815141516 01160161017107");
      SubscriptionStore.deleteSubscription(transaction, subscription);
      assertThat(readEntries(transaction)).isEmpty();
    }
  }

  private static List<String> readEntries(Transaction transaction) {
    List<String> entries = new ArrayList<>();
    try (KeyValueIterator iterator =
        transaction.scan(Keys.getRelationRange(SubscriptionStore.RELATION_ID), false)) {
      while (iterator.advance()) {
        entries.add(
            HexFormat.of().formatHex(iterator.getKey())
                + " "
                + HexFormat.of().formatHex(iterator.getValue()));
      }
    }
    return entries;
  }
}
