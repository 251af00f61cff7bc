package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.catalog.Publication;
import io.turnstile.sql.catalog.Publications;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.function.SystemFunctions;
import io.turnstile.sql.replication.Lsns;
import io.turnstile.sql.replication.ReplicationSlots;
import io.turnstile.sql.type.Interval;
import io.turnstile.sql.type.Strings;
import io.turnstile.sql.type.UnsignedValues;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The rows of the system tables on publications and replication slots. */
final class ReplicationRows {
  private ReplicationRows() {}

  static void addPublications(SystemCatalog catalog, Rows rows) {
    for (Publication publication : Publications.listPublications(catalog.getFrame().getView())) {
      Rows.Row row =
          rows.addRow()
              .set("oid", publication.getOid())
              .set("pubname", publication.name())
              .set("pubowner", ServerRows.OWNER_OID)
              .set("puballtables", publication.hasAllTables());
      publication
          .operations()
          .forEach(operation -> row.set("pub" + Strings.toLowerCase(operation.name()), true));
    }
  }

  static void addPublicationTables(SystemCatalog catalog, ObjectSet objects, Rows rows) {
    for (TableDefinition table : objects.listUserObjects(TableDefinition.class)) {
      for (Publication publication : table.replication().publications()) {
        if (!publication.hasAllTables()) {
          rows.addRow()
              .set("oid", catalog.deriveOid(table, "publication", publication.name()))
              .set("prpubid", publication.getOid())
              .set("prrelid", table.getOid());
        }
      }
    }
  }

  static void addSlots(SystemCatalog catalog, Rows rows) {
    for (ReplicationSlots.Slot slot : listSlots(catalog)) {
      boolean isLost = slot.logStatus() == ReplicationSlots.LogStatus.LOST;
      rows.addRow()
          .set("slot_name", slot.name())
          .set("plugin", ReplicationSlots.PLUGIN_NAME)
          .set("slot_type", "logical")
          .set("datoid", ServerRows.DATABASE_OID)
          .set("database", SystemFunctions.DATABASE_NAME)
          .set("active", slot.sender().isPresent())
          .set("active_pid", slot.sender().map(ReplicationSlots.Sender::processId).orElse(null))
          .set("restart_lsn", isLost ? null : toLsnValue(slot.lsns(), slot.restartPosition()))
          .set("confirmed_flush_lsn", toLsnValue(slot.lsns(), slot.confirmedPosition()))
          .set("wal_status", Strings.toLowerCase(slot.logStatus().name()))
          .set("node_id", slot.sender().map(ReplicationSlots.Sender::nodeId).orElse(null))
          .set("lag", toInterval(slot.lagMillis()))
          .set("retained_bytes", slot.retainedBytes());
    }
  }

  static void addSenders(SystemCatalog catalog, Rows rows) {
    for (ReplicationSlots.Slot slot : listSlots(catalog)) {
      ReplicationSlots.Sender sender = slot.sender().orElse(null);
      if (sender != null) {
        Rows.Row row =
            rows.addRow()
                .set("pid", sender.processId())
                .set("usesysid", AccessRows.listRoleOids(catalog).get(sender.userName()))
                .set("usename", sender.userName())
                .set("application_name", sender.applicationName())
                .set("state", sender.isCatchingUp() ? "catchup" : "streaming")
                .set("sent_lsn", toLsnValue(slot.lsns(), sender.sentPosition()))
                .set("sync_state", "async")
                .set("node_id", sender.nodeId());
        for (String step : List.of("write", "flush", "replay")) {
          row.set(step + "_lsn", toLsnValue(slot.lsns(), sender.flushedPosition()))
              .set(step + "_lag", toInterval(slot.lagMillis()));
        }
      }
    }
  }

  /** Returns the {@code pg_lsn} that follows {@code position}. */
  static long toLsnValue(Lsns lsns, long position) {
    return UnsignedValues.fromBits(lsns.getEndLsn(position));
  }

  private static Interval toInterval(long millis) {
    return new Interval(0, 0, TimeUnit.MILLISECONDS.toMicros(millis));
  }

  /** Asks the nodes once for each statement, so that its tables agree. */
  private static List<ReplicationSlots.Slot> listSlots(SystemCatalog catalog) {
    return catalog.getCachedValue(
        "replication slots",
        () -> catalog.getFrame().getServices().replicationSlots().listSlots(catalog.getContext()));
  }
}
