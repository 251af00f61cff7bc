package io.turnstile.changefeed.protocol;

import io.turnstile.changefeed.slot.ClusterSlots;
import io.turnstile.runtime.LargeAllocations;
import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.function.SystemFunctions;
import io.turnstile.sql.session.Session;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import io.turnstile.storage.ReadView;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Executes the replication commands of one connection, beside its SQL session. */
public final class ReplicationSession {
  private static final List<ResultColumn> SYSTEM_COLUMNS =
      List.of(
          createColumn("systemid", SqlType.TEXT),
          createColumn("timeline", SqlType.INT4),
          createColumn("xlogpos", SqlType.TEXT),
          createColumn("dbname", SqlType.TEXT));
  private static final List<ResultColumn> SLOT_COLUMNS =
      Stream.of("slot_name", "consistent_point", "snapshot_name", "output_plugin")
          .map(name -> createColumn(name, SqlType.TEXT))
          .toList();

  /** No slot continues across a forced recovery, so one timeline suffices. */
  private static final long TIMELINE = 1;

  /**
   * A slot reserves its own memory, and the connection's account would last as long as the stream.
   */
  private static final LargeAllocations.Account NO_ACCOUNT =
      new LargeAllocations.Account() {
        @Override
        public void reserveAtLeast(long sizeBytes) {}

        @Override
        public void release() {}
      };

  private final ClusterSlots slots;
  private final Session session;
  private final ReplicationClient client;

  public ReplicationSession(ClusterSlots slots, Session session, ReplicationClient client) {
    this.slots = slots;
    this.session = session;
    this.client = client;
  }

  /** Returns false, and does nothing, if {@code text} is SQL. */
  public boolean tryExecuteCommand(String text) {
    if (!ReplicationParser.isReplicationCommand(text)) {
      return false;
    }
    ExecutionContext context = session.startReplicationCommand(text);
    switch (ReplicationParser.parseCommand(text)) {
      case ReplicationCommand.IdentifySystem _ -> identifySystem(context);
      case ReplicationCommand.CreateSlot create -> createSlot(create, context);
      case ReplicationCommand.DropSlot drop -> {
        slots.dropSlot(drop.name(), drop.shouldWait(), context);
        client.sendCommandComplete("DROP_REPLICATION_SLOT");
      }
      case ReplicationCommand.StartReplication start -> {
        LargeAllocations.runWithAccount(
            NO_ACCOUNT, () -> new ChangeStream(start, slots, client, context).streamUntilDone());
        client.endStream();
        // PostgreSQL sends both, and its subscriber expects both.
        client.sendCommandComplete("COPY 0");
        client.sendCommandComplete("START_REPLICATION");
      }
    }
    return true;
  }

  private void identifySystem(ExecutionContext context) {
    String systemId = Long.toString(slots.getClusterId().getMostSignificantBits() >>> 1);
    long position = slots.readCurrentPosition(context);
    String lsn = slots.getLsns().formatEndLsn(position);
    client.sendRow(
        SYSTEM_COLUMNS, new Object[] {systemId, TIMELINE, lsn, SystemFunctions.DATABASE_NAME});
    client.sendCommandComplete("IDENTIFY_SYSTEM");
  }

  private void createSlot(ReplicationCommand.CreateSlot create, ExecutionContext context) {
    boolean shouldExport = create.snapshot() == ReplicationCommand.SnapshotAction.EXPORT;
    @Nullable Object[] row = {create.name(), null, null, create.pluginName()};
    Supplier<ReadView> creation =
        () -> {
          ClusterSlots.CreatedSlot slot =
              slots.createSlot(
                  create.name(), create.pluginName(), create.isTemporary(), shouldExport, context);
          row[1] = slots.getLsns().formatEndLsn(slot.getPosition());
          row[2] = shouldExport ? slot.getSnapshotName() : null;
          return slot.view();
        };
    if (create.snapshot() == ReplicationCommand.SnapshotAction.USE) {
      session.useSnapshot("CREATE_REPLICATION_SLOT ... (SNAPSHOT 'use')", creation);
    } else {
      creation.get().close();
    }
    client.sendRow(SLOT_COLUMNS, row);
    client.sendCommandComplete("CREATE_REPLICATION_SLOT");
  }

  private static ResultColumn createColumn(String name, SqlType type) {
    return new ResultColumn(name, type, TypeModifiers.NONE);
  }
}
