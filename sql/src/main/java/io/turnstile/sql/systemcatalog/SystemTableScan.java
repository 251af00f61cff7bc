package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.executor.PlanNode;
import io.turnstile.sql.executor.RowCursor;
import io.turnstile.sql.expression.Frame;

/**
 * Reads a system table into {@code slots}.
 *
 * @param catalogSlot where the statement keeps its {@link SystemCatalog}
 */
public record SystemTableScan(SystemRelation.Table table, int[] slots, int catalogSlot)
    implements PlanNode {
  @Override
  public RowCursor open(Frame frame) {
    return RowCursor.ofRows(
        frame, slots, SystemCatalog.getInstance(frame, catalogSlot).getRows(table));
  }

  static void addRows(String tableName, SystemCatalog catalog, Rows rows) {
    switch (tableName) {
      case "pg_class" -> RelationRows.addRelations(catalog, rows);
      case "pg_attribute" -> RelationRows.addAttributes(catalog, rows);
      case "pg_attrdef" -> RelationRows.addDefaults(catalog, rows);
      case "pg_index" -> RelationRows.addIndexes(catalog, rows);
      case "pg_sequence" -> RelationRows.addSequences(catalog, rows);
      case "pg_rewrite" -> RelationRows.addViewRules(catalog, rows);
      case "pg_constraint" -> ConstraintRows.addConstraints(catalog, rows);
      case "pg_type" -> TypeRows.addTypes(catalog, rows);
      case "pg_enum" -> TypeRows.addEnumLabels(catalog, rows);
      case "pg_opclass" -> TypeRows.addOperatorClasses(rows);
      case "pg_depend" -> new DependencyRows(catalog, rows).addDependencies();
      case "pg_description" -> Descriptions.addDescriptions(catalog, rows);
      case "pg_namespace" -> ServerRows.addSchemas(rows);
      case "pg_database" -> ServerRows.addDatabase(rows);
      case "pg_roles" -> ServerRows.addRoles(catalog, rows);
      case "pg_settings" -> ServerRows.addSettings(catalog, rows);
      case "pg_stat_activity" -> ActivityRows.addSessions(catalog, rows);
      case "pg_stat_statements" -> StatisticsRows.addStatements(catalog, rows);
      case "pg_stat_database" -> StatisticsRows.addDatabase(catalog, rows);
      case "pg_locks" -> ActivityRows.addLocks(catalog, rows);
      case "pg_publication" -> ReplicationRows.addPublications(catalog, rows);
      case "pg_publication_rel" -> ReplicationRows.addPublicationTables(catalog, rows);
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
    return "System Table Scan on " + table.name().name();
  }
}
