package io.turnstile.sql.systemcatalog;

import static io.turnstile.sql.type.SqlType.BOOL;
import static io.turnstile.sql.type.SqlType.NAME;
import static io.turnstile.sql.type.SqlType.OID;
import static io.turnstile.sql.type.SqlType.PG_LSN;
import static io.turnstile.sql.type.SqlType.TEXT;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Publications;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.TableReplication;
import io.turnstile.sql.replication.Lsns;
import io.turnstile.sql.replication.ReplicationSlots;
import io.turnstile.sql.type.ObjectReference;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.UnsignedValues;
import io.turnstile.transaction.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The functions that consumers of logical replication call. */
public final class ReplicationFunctions {
  private static final String GET_TABLES = "pg_get_publication_tables";
  private static final String CREATE_SLOT = "pg_create_logical_replication_slot";
  private static final String ADVANCE_SLOT = "pg_replication_slot_advance";
  private static final String DROP_SLOT = "pg_drop_replication_slot";

  private ReplicationFunctions() {}

  static boolean isSetFunction(String name) {
    return name.equals(GET_TABLES) || name.equals(CREATE_SLOT) || name.equals(ADVANCE_SLOT);
  }

  static boolean hasEffect(String name) {
    return name.equals(CREATE_SLOT) || name.equals(ADVANCE_SLOT) || name.equals(DROP_SLOT);
  }

  static void addFunctions() {
    addPositionFunctions();
    addSlotFunctions();
    CatalogFunctions.add(
        GET_TABLES,
        List.of(TEXT),
        SqlType.ofRecord(
            List.of(
                new SqlType.Field("relid", OID),
                new SqlType.Field("attrs", SqlType.INT2_VECTOR),
                new SqlType.Field("qual", TEXT))),
        (catalog, arguments) -> Optional.of(listTables(catalog, arguments.getText(0))));
    CatalogFunctions.add(
        "pg_relation_is_publishable",
        List.of(SqlType.REGCLASS),
        BOOL,
        (catalog, arguments) -> Optional.of(findTable(catalog, arguments).isPresent()));
    CatalogFunctions.add(
        "pg_get_replica_identity_index",
        List.of(SqlType.REGCLASS),
        SqlType.REGCLASS,
        (catalog, arguments) ->
            findTable(catalog, arguments)
                .flatMap(TableReplication::findIdentityIndex)
                .map(
                    index ->
                        new ObjectReferences(catalog, SqlType.REGCLASS)
                            .resolveOid(index.getOid())));
  }

  /**
   * These return the position of the transaction's snapshot, so a consumer that copies tables in
   * that transaction can continue from exactly there.
   */
  private static void addPositionFunctions() {
    for (String name :
        List.of("pg_current_wal_lsn", "pg_current_wal_flush_lsn", "pg_current_wal_insert_lsn")) {
      CatalogFunctions.add(
          name,
          List.of(),
          PG_LSN,
          (catalog, _) -> {
            long position = readPosition(catalog);
            catalog.getFrame().getTransaction().retainSnapshot();
            return Optional.of(ReplicationRows.toLsnValue(getLsns(catalog), position));
          });
    }
    // A transaction has no ID before its commit, where a feed gives it its position.
    CatalogFunctions.add(
        "pg_current_xact_id",
        List.of(),
        SqlType.XID8,
        (catalog, _) -> Optional.of(UnsignedValues.fromBits(readPosition(catalog))));
    // No node is a standby.
    for (String name : List.of("pg_last_wal_receive_lsn", "pg_last_wal_replay_lsn")) {
      CatalogFunctions.add(name, List.of(), PG_LSN, (_, _) -> Optional.empty());
    }
  }

  /** A new slot waits for the end of every such transaction. */
  private static void requireNoStagedRowChanges(SystemCatalog catalog) {
    if (catalog.getFrame().getTransaction().hasStagedRowChanges()) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "cannot create logical replication slot in transaction that has performed writes");
    }
  }

  private static void addSlotFunctions() {
    for (List<SqlType> parameters : List.of(List.of(NAME, NAME), List.of(NAME, NAME, BOOL))) {
      CatalogFunctions.add(
          CREATE_SLOT,
          parameters,
          createResultType("lsn"),
          (catalog, arguments) -> {
            requireNoStagedRowChanges(catalog);
            return createResult(
                catalog,
                arguments,
                getSlots(catalog)
                    .createSlot(
                        arguments.getText(0),
                        arguments.getText(1),
                        arguments.isTrue(2),
                        catalog.getContext()));
          });
    }
    CatalogFunctions.add(
        ADVANCE_SLOT,
        List.of(NAME, PG_LSN),
        createResultType("end_lsn"),
        (catalog, arguments) ->
            createResult(
                catalog,
                arguments,
                getSlots(catalog)
                    .advanceSlot(
                        arguments.getText(0),
                        getLsns(catalog)
                            .getCompletePosition(UnsignedValues.toBits(arguments.getNumber(1))),
                        catalog.getContext())));
    CatalogFunctions.add(
        DROP_SLOT,
        List.of(NAME),
        SqlType.VOID,
        (catalog, arguments) -> {
          getSlots(catalog).dropSlot(arguments.getText(0), false, catalog.getContext());
          return Optional.of("");
        });
  }

  private static SqlType createResultType(String lsnName) {
    return SqlType.ofRecord(
        List.of(new SqlType.Field("slot_name", NAME), new SqlType.Field(lsnName, PG_LSN)));
  }

  private static Optional<List<List<Object>>> createResult(
      SystemCatalog catalog, CatalogFunction.Arguments arguments, long position) {
    return Optional.of(
        List.of(
            List.of(arguments.getText(0), ReplicationRows.toLsnValue(getLsns(catalog), position))));
  }

  /** A change of a slot is not transactional, so its statement must not be repeated. */
  private static ReplicationSlots getSlots(SystemCatalog catalog) {
    readPosition(catalog);
    catalog.getContext().preventRetry();
    return catalog.getFrame().getServices().replicationSlots();
  }

  private static Lsns getLsns(SystemCatalog catalog) {
    return catalog.getFrame().getServices().replicationSlots().getLsns();
  }

  private static long readPosition(SystemCatalog catalog) {
    Transaction transaction = catalog.getFrame().getTransaction();
    catalog.getContext().await(transaction.ensureStrictSnapshot().thenApply(_ -> true));
    return transaction.getSnapshotPosition();
  }

  private static List<List<@Nullable Object>> listTables(SystemCatalog catalog, String name) {
    long publicationId = Publications.getPublication(catalog.getFrame().getView(), name).id();
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (TableDefinition table : catalog.getAllObjects().listUserObjects(TableDefinition.class)) {
      if (table.replication().isPublishedBy(publicationId)) {
        rows.add(Arrays.asList(new @Nullable Object[] {table.getOid(), null, null}));
      }
    }
    return rows;
  }

  private static Optional<TableDefinition> findTable(
      SystemCatalog catalog, CatalogFunction.Arguments arguments) {
    return catalog
        .findRelation(((ObjectReference) Objects.requireNonNull(arguments.values()[0])).oid())
        .filter(relation -> relation.index() == null)
        .map(RelationEntry::owner)
        .filter(TableDefinition.class::isInstance)
        .map(TableDefinition.class::cast);
  }
}
