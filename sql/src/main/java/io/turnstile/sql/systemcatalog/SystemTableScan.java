package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.executor.PlanNode;
import io.turnstile.sql.executor.RowCursor;
import io.turnstile.sql.executor.RowSource;
import io.turnstile.sql.expression.Frame;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads a system table into {@code slots}.
 *
 * @param catalogSlot where the statement keeps its {@link SystemCatalog}
 * @param lookup null to read all rows
 */
public record SystemTableScan(
    SystemRelation.Table table, int[] slots, int catalogSlot, @Nullable Lookup lookup)
    implements PlanNode {
  /** Selects at least the rows whose {@code key} is one of {@code values}. */
  public record Lookup(SystemKeys.Key key, RowSource.OfValues values) {}

  public SystemTableScan withLookup(Lookup newLookup) {
    return new SystemTableScan(table, slots, catalogSlot, newLookup);
  }

  @Override
  public RowCursor open(Frame frame) {
    SystemCatalog catalog = SystemCatalog.getInstance(frame, catalogSlot);
    String name = table.name().name();
    List<@Nullable Object[]> serverRows =
        catalog.getCachedValue(
            "rows " + name,
            () -> {
              var rows = new Rows(table, frame);
              addServerRows(name, catalog, rows);
              return rows.toList();
            });
    if (SystemKeys.listKeys(table).isEmpty()) {
      return RowCursor.ofRows(frame, slots, serverRows);
    }
    List<@Nullable Object[]> rows = new ArrayList<>(serverRows);
    selectObjects(catalog).forEach(objects -> rows.addAll(objects.getRows(catalog, table)));
    return RowCursor.ofRows(frame, slots, rows);
  }

  private Collection<ObjectSet> selectObjects(SystemCatalog catalog) {
    if (lookup == null) {
      return List.of(catalog.getAllObjects());
    }
    Set<ObjectSet> selected = new LinkedHashSet<>();
    for (@Nullable Object[] row : lookup.values.evaluateRows(catalog.getFrame())) {
      Object value = row[0];
      if (value != null) {
        List<ObjectSet> objects = lookup.key.findObjects(catalog, value);
        if (objects == null) {
          return List.of(catalog.getAllObjects());
        }
        selected.addAll(objects);
      }
    }
    return selected;
  }

  static void addObjectRows(String tableName, SystemCatalog catalog, ObjectSet objects, Rows rows) {
    switch (tableName) {
      case "pg_class" -> RelationRows.addRelations(catalog, objects, rows);
      case "pg_attribute" -> RelationRows.addAttributes(catalog, objects, rows);
      case "pg_attrdef" -> RelationRows.addDefaults(catalog, objects, rows);
      case "pg_index" -> RelationRows.addIndexes(objects, rows);
      case "pg_sequence" -> RelationRows.addSequences(objects, rows);
      case "pg_rewrite" -> RelationRows.addViewRules(objects, rows);
      case "pg_constraint" -> ConstraintRows.addConstraints(catalog, objects, rows);
      case "pg_type" -> TypeRows.addTypes(catalog, objects, rows);
      case "pg_enum" -> TypeRows.addEnumLabels(catalog, objects, rows);
      case "pg_depend" -> new DependencyRows(catalog, rows).addDependencies(objects);
      case "pg_description" ->
          Descriptions.addRows(Descriptions.collectComments(catalog, objects), rows);
      case "pg_publication_rel" -> ReplicationRows.addPublicationTables(catalog, objects, rows);
      default ->
          throw new IllegalArgumentException("tableName=" + tableName + " has no rows of objects");
    }
  }

  /** Adds the rows that belong to no relation or type. */
  private static void addServerRows(String tableName, SystemCatalog catalog, Rows rows) {
    switch (tableName) {
      case "pg_opclass" -> TypeRows.addOperatorClasses(rows);
      case "pg_description" -> Descriptions.addRows(Descriptions.getSchemaComments(catalog), rows);
      case "pg_namespace" -> ServerRows.addSchemas(catalog, rows);
      case "pg_database" -> ServerRows.addDatabase(catalog, rows);
      case "pg_roles" -> AccessRows.addRoles(catalog, rows);
      case "pg_authid" -> AccessRows.addCredentials(catalog, rows);
      case "pg_auth_members" -> AccessRows.addMemberships(catalog, rows);
      case "pg_db_role_setting" -> AccessRows.addSettings(catalog, rows);
      case "pg_default_acl" -> AccessRows.addDefaultAcls(catalog, rows);
      case "pg_settings" -> ServerRows.addSettings(catalog, rows);
      case "pg_stat_activity" -> ActivityRows.addSessions(catalog, rows);
      case "pg_stat_statements" -> StatisticsRows.addStatements(catalog, rows);
      case "pg_stat_database" -> StatisticsRows.addDatabase(catalog, rows);
      case "pg_extension" -> ExtensionRows.addExtensions(catalog, rows);
      case "pg_available_extensions" -> ExtensionRows.addAvailableExtensions(catalog, rows);
      case "pg_locks" -> ActivityRows.addLocks(catalog, rows);
      case "pg_publication" -> ReplicationRows.addPublications(catalog, rows);
      case "pg_read_only_tables" -> SubscriptionRows.addReadOnlyTables(catalog, rows);
      case "pg_subscription" -> SubscriptionRows.addSubscriptions(catalog, rows);
      case "pg_subscription_rel" -> SubscriptionRows.addTables(catalog, rows);
      case "pg_stat_subscription" -> SubscriptionRows.addWorkers(catalog, rows);
      case "pg_replication_slots" -> ReplicationRows.addSlots(catalog, rows);
      case "pg_stat_replication" -> ReplicationRows.addSenders(catalog, rows);
      case "pg_am" -> ServerRows.addAccessMethods(rows);
      case "pg_collation" -> ServerRows.addCollations(rows);
      case "pg_tablespace" -> ServerRows.addTablespace(rows);
      // The other tables list objects that users cannot create, such as triggers.
      default -> {}
    }
  }

  @Override
  public String describe() {
    return "System Table Scan on "
        + table.name().name()
        + (lookup == null ? "" : " by " + lookup.key.columnName());
  }
}
