package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.catalog.SchemaObject;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.subscription.CopyPart;
import io.turnstile.sql.subscription.SubscribedTable;
import io.turnstile.sql.subscription.Subscription;
import io.turnstile.sql.subscription.SubscriptionStore;
import io.turnstile.sql.subscription.WorkerStatus;
import io.turnstile.sql.type.UnsignedValues;
import io.turnstile.transaction.KeyReader;
import org.jspecify.annotations.Nullable;

/** The rows of the system tables on subscriptions. None has a password. */
final class SubscriptionRows {
  /** An error can quote a row, and a connection string names hosts and users. */
  private static final String HIDDEN = "<insufficient privilege>";

  private SubscriptionRows() {}

  static void addSubscriptions(SystemCatalog catalog, Rows rows) {
    for (Subscription subscription : SubscriptionStore.listSubscriptions(getReader(catalog))) {
      rows.addRow()
          .set("oid", SchemaObject.toOid(subscription.id()))
          .set("subdbid", ServerRows.DATABASE_OID)
          .set("subskiplsn", UnsignedValues.fromBits(subscription.skipLsn()))
          .set("subname", subscription.name())
          .set("subowner", ServerRows.OWNER_OID)
          .set("subenabled", subscription.isEnabled())
          .set("subtwophasestate", "d")
          .set("subconninfo", restrictText(catalog, subscription.connection().redactedText()))
          .set("subslotname", subscription.slotName().orElse(null))
          .set("subsynccommit", "off")
          .set("subpublications", subscription.publicationNames());
    }
  }

  static void addTables(SystemCatalog catalog, Rows rows) {
    KeyReader reader = getReader(catalog);
    for (Subscription subscription : SubscriptionStore.listSubscriptions(reader)) {
      var store = new SubscriptionStore(subscription.id());
      for (SubscribedTable table : store.listTables(reader)) {
        rows.addRow()
            .set("srsubid", SchemaObject.toOid(subscription.id()))
            .set("srrelid", SchemaObject.toOid(table.targetId()))
            .set(
                "srsubstate",
                switch (table.state()) {
                  case PENDING -> "i";
                  case COPYING, INCOMPLETE -> "d";
                  case READY -> "r";
                })
            .set(
                "copied_rows",
                table.copiedRowCount()
                    + store.listParts(reader, table).stream().mapToLong(CopyPart::rowCount).sum())
            .set("estimated_rows", table.estimatedRowCount())
            .set("source_bytes", table.sourceBytes());
      }
    }
  }

  static void addWorkers(SystemCatalog catalog, Rows rows) {
    KeyReader reader = getReader(catalog);
    for (Subscription subscription : SubscriptionStore.listSubscriptions(reader)) {
      var store = new SubscriptionStore(subscription.id());
      WorkerStatus status = store.getStatus(reader);
      Long lsn = toOptionalLsn(store.getPosition(reader).lsn());
      rows.addRow()
          .set("subid", SchemaObject.toOid(subscription.id()))
          .set("subname", subscription.name())
          .set("received_lsn", lsn)
          .set("latest_end_lsn", lsn)
          .set("latest_end_time", status.appliedTimestamp() == 0 ? null : status.appliedTimestamp())
          .set("node_id", store.findFence(reader).isPresent() ? status.nodeId() : null)
          .set("stop_lsn", toOptionalLsn(subscription.stopLsn()))
          .set("error", status.error().isEmpty() ? null : restrictText(catalog, status.error()));
    }
  }

  static void addReadOnlyTables(SystemCatalog catalog, Rows rows) {
    for (TableDefinition table : catalog.getAllObjects().listUserObjects(TableDefinition.class)) {
      if (table.replication().isReadOnly()) {
        rows.addRow().set("relid", table.getOid());
      }
    }
  }

  private static @Nullable Long toOptionalLsn(long lsn) {
    return lsn == 0 ? null : UnsignedValues.fromBits(lsn);
  }

  private static String restrictText(SystemCatalog catalog, String text) {
    return catalog.getFrame().getContext().canReplicate() ? text : HIDDEN;
  }

  private static KeyReader getReader(SystemCatalog catalog) {
    return catalog.getFrame().getView();
  }
}
