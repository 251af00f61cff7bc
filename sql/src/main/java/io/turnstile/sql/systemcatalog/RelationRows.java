package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.access.Securable;
import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.SchemaObject;
import io.turnstile.sql.catalog.SequenceDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.ViewDefinition;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.Parser;
import io.turnstile.sql.type.Collation;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The rows of the system tables that describe relations and their columns. */
final class RelationRows {
  private static final int DESCENDING_OPTION = 1;
  private static final int NULLS_FIRST_OPTION = 2;

  private RelationRows() {}

  static void addRelations(SystemCatalog catalog, ObjectSet objects, Rows rows) {
    for (RelationEntry relation : objects.getRelations()) {
      RelationEntry.Kind kind = relation.kind();
      Rows.Row row =
          rows.addRow()
              .set("oid", relation.oid())
              .set("relname", relation.name().name())
              .set("relnamespace", catalog.getSchemaOid(relation.getSchemaName()))
              .set("reltype", catalog.getRowTypeOid(relation))
              .set("relowner", AccessRows.getOwnerOid(catalog, relation.owner()))
              .set(
                  "relacl",
                  relation.owner() == null || relation.index() != null
                      ? null
                      : AccessRows.formatAcl(catalog.getAcl(Securable.of(relation.owner()))))
              .set(
                  "relam",
                  kind == RelationEntry.Kind.TABLE
                      ? ServerRows.HEAP_OID
                      : kind == RelationEntry.Kind.INDEX ? ServerRows.BTREE_OID : 0)
              .set("reltuples", -1)
              .set("relpersistence", "p")
              .set("relkind", kind.code)
              .set("relnatts", relation.attributes().size())
              .set("relhasrules", kind == RelationEntry.Kind.VIEW)
              .set("relispopulated", true)
              .set("relreplident", kind == RelationEntry.Kind.TABLE ? "d" : "n");
      if (kind == RelationEntry.Kind.TABLE && relation.owner() instanceof TableDefinition table) {
        // PostgreSQL enforces foreign keys with triggers, and clients look for them only if there
        // are any.
        row.set("relchecks", table.checks().size())
            .set("relfilenode", SchemaObject.toOid(table.getPrimaryIndex().relationId()))
            .set("relreplident", String.valueOf(table.replication().identity().getCode()))
            .set(
                "relhasindex",
                !table.pendingIndexes().isEmpty()
                    || table.indexes().stream()
                        .anyMatch(index -> index.kind() != IndexDefinition.Kind.ROW_ID))
            .set(
                "relhastriggers",
                !table.foreignKeys().isEmpty() || !table.referencingTableNames().isEmpty());
      }
    }
  }

  static void addAttributes(SystemCatalog catalog, ObjectSet objects, Rows rows) {
    for (RelationEntry relation : objects.getRelations()) {
      int number = 0;
      for (RelationEntry.Attribute attribute : relation.attributes()) {
        ColumnDefinition column = attribute.column();
        SqlType type = attribute.type();
        boolean isDropped = !column.isVisible();
        rows.addRow()
            .set("attrelid", relation.oid())
            .set("attnum", ++number)
            .set("attname", isDropped ? "........pg.dropped." + number + "........" : column.name())
            .set("atttypid", isDropped ? 0 : type.getOid())
            .set("attstattarget", isDropped ? 0 : -1)
            .set("attlen", type.getSizeBytes())
            .set("attndims", type.isArray() ? 1 : 0)
            .set("attcacheoff", -1)
            .set("atttypmod", column.typeModifier())
            .set("attbyval", TypeRows.isPassedByValue(type))
            .set("attalign", TypeRows.getAlignment(type))
            .set("attstorage", TypeRows.getStorage(type))
            .set("attnotnull", column.isNotNull())
            .set("atthasdef", hasDefault(column))
            .set(
                "attidentity",
                !column.isIdentity()
                    ? ""
                    : column.kind() == ColumnDefinition.Kind.IDENTITY_ALWAYS ? "a" : "d")
            .set("attgenerated", column.isGenerated() ? "s" : "")
            .set("attisdropped", isDropped)
            .set("attislocal", true)
            .set("attacl", AccessRows.formatColumnAcl(catalog, relation, number))
            .set(
                "attcollation",
                column.type().collation() == Collation.C
                    ? ServerRows.C_COLLATION_OID
                    : TypeRows.getCollationOid(type));
      }
    }
  }

  /** As in PostgreSQL, {@code DEFAULT NULL} is none. Debezium would take its text for a value. */
  static boolean hasDefault(ColumnDefinition column) {
    return !column.isIdentity()
        && column
            .getDefaultExpression()
            .filter(text -> column.isGenerated() || !isNull(Parser.parseExpression(text)))
            .isPresent();
  }

  private static boolean isNull(ExpressionSyntax expression) {
    return expression instanceof ExpressionSyntax.TypeCast(ExpressionSyntax operand, _)
        ? isNull(operand)
        : expression instanceof ExpressionSyntax.NullLiteral;
  }

  static void addDefaults(SystemCatalog catalog, ObjectSet objects, Rows rows) {
    for (TableDefinition table : objects.listUserObjects(TableDefinition.class)) {
      for (int columnIndex : table.getVisibleColumnIndexes()) {
        ColumnDefinition column = table.columns().get(columnIndex);
        if (hasDefault(column)) {
          int number = RelationEntry.getAttributeNumber(table, columnIndex);
          rows.addRow()
              .set("oid", catalog.getDefaultOid(table, columnIndex))
              .set("adrelid", table.getOid())
              .set("adnum", number)
              .set("adbin", new Definitions(catalog).formatDefault(table, columnIndex));
        }
      }
    }
  }

  static void addIndexes(ObjectSet objects, Rows rows) {
    for (RelationEntry relation : objects.getRelations()) {
      IndexDefinition index = relation.index();
      if (index != null && relation.owner() instanceof TableDefinition table) {
        List<Long> operatorClasses = new ArrayList<>();
        List<Integer> options = new ArrayList<>();
        List<RelationEntry.Attribute> keyAttributes =
            relation.attributes().subList(0, index.columnIndexes().size());
        for (RelationEntry.Attribute attribute : keyAttributes) {
          IndexDefinition.ColumnOptions declared = index.getColumnOptions(options.size());
          operatorClasses.add(
              TypeRows.getOperatorClassOid(
                  declared
                      .operatorClass()
                      .orElse(TypeRows.getDefaultOperatorClass(attribute.type()))));
          options.add(
              (declared.isDescending() ? DESCENDING_OPTION : 0)
                  | (declared.isNullsFirst() ? NULLS_FIRST_OPTION : 0));
        }
        String expressions =
            index.columnIndexes().stream()
                .map(table.columns()::get)
                .filter(column -> !column.isVisible())
                .flatMap(column -> column.expression().stream())
                .collect(Collectors.joining(", "));
        rows.addRow()
            .set("indexrelid", relation.oid())
            .set("indrelid", table.getOid())
            .set("indnatts", relation.attributes().size())
            .set("indnkeyatts", keyAttributes.size())
            .set("indisunique", index.isUnique())
            .set("indnullsnotdistinct", index.hasEqualNulls())
            .set("indisprimary", index.isPrimary())
            .set("indimmediate", true)
            .set("indisvalid", index.isPublished())
            .set("indisready", true)
            .set("indislive", true)
            .set("indisreplident", table.replication().identityIndexName().equals(index.name()))
            .set("indkey", RelationEntry.getAttributeNumbers(table, index.listAllColumnIndexes()))
            .set(
                "indcollation",
                keyAttributes.stream()
                    .map(attribute -> TypeRows.getCollationOid(attribute.type()))
                    .toList())
            .set("indclass", operatorClasses)
            .set("indoption", options)
            .set("indexprs", expressions.isEmpty() ? null : expressions)
            .set("indpred", index.predicate().map(Definitions::addParentheses).orElse(null));
      }
    }
  }

  static void addSequences(ObjectSet objects, Rows rows) {
    for (SequenceDefinition sequence : objects.listUserObjects(SequenceDefinition.class)) {
      SequenceDefinition.Parameters parameters = sequence.parameters();
      rows.addRow()
          .set("seqrelid", sequence.getOid())
          .set("seqtypid", parameters.typeOid())
          .set("seqstart", parameters.startValue())
          .set("seqincrement", parameters.increment())
          .set("seqmax", parameters.maxValue())
          .set("seqmin", parameters.minValue())
          .set("seqcache", parameters.cacheSize());
    }
  }

  /** In PostgreSQL a view is a relation with one rule, which has its dependencies. */
  static void addViewRules(ObjectSet objects, Rows rows) {
    for (ViewDefinition view : objects.listUserObjects(ViewDefinition.class)) {
      rows.addRow()
          .set("oid", getRuleOid(view))
          .set("rulename", "_RETURN")
          .set("ev_class", view.getOid())
          .set("ev_type", "1")
          .set("ev_enabled", "O")
          .set("is_instead", true)
          .set("ev_qual", "<>")
          .set("ev_action", view.queryText());
    }
  }

  static long getRuleOid(ViewDefinition view) {
    return view.getOid() + 1;
  }
}
