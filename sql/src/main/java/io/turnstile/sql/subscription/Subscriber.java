package io.turnstile.sql.subscription;

import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import java.util.List;

/**
 * What subscription statements need from the node's subscriber, which connects to sources. The
 * methods block until the source answers or the statement is canceled. Thread-safe.
 */
public interface Subscriber {
  /** For an engine outside a node. */
  Subscriber NONE =
      new Subscriber() {
        @Override
        public Subscription.Connection parseConnection(String text) {
          throw createUnsupported();
        }

        @Override
        public List<SubscribedTable.Source> listTables(
            Subscription subscription, ExecutionContext context) {
          throw createUnsupported();
        }

        @Override
        public SourcePosition createSlot(Subscription subscription, ExecutionContext context) {
          throw createUnsupported();
        }

        @Override
        public void dropSlot(Subscription subscription, ExecutionContext context) {
          throw createUnsupported();
        }

        @Override
        public void notifyChange() {}

        private static SqlException createUnsupported() {
          return SqlException.createUnsupported("a subscription on this server");
        }
      };

  /** Validates a connection string. An error repeats no part of it. */
  Subscription.Connection parseConnection(String text);

  /** Returns the tables of the publications. Fails if a publication does not exist. */
  List<SubscribedTable.Source> listTables(Subscription subscription, ExecutionContext context);

  SourcePosition createSlot(Subscription subscription, ExecutionContext context);

  /** Waits until no worker uses the slot, and drops it if it exists. */
  void dropSlot(Subscription subscription, ExecutionContext context);

  /** Makes this node read the definitions now, instead of at its next poll. */
  void notifyChange();
}
