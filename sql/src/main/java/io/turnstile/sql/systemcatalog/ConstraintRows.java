package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.parser.SchemaStatement.Deferral;
import io.turnstile.sql.parser.SchemaStatement.ReferentialAction;
import io.turnstile.sql.parser.StoredText;
import java.util.List;

/** The rows of {@code pg_constraint}. */
final class ConstraintRows {
  private ConstraintRows() {}

  static void addConstraints(SystemCatalog catalog, ObjectSet objects, Rows rows) {
    for (ConstraintEntry constraint : catalog.listConstraints(objects)) {
      TableDefinition table = constraint.table();
      Rows.Row row =
          rows.addRow()
              .set("oid", constraint.oid())
              .set("conname", constraint.getName())
              .set("connamespace", catalog.getSchemaOid(table.fullName().schemaName()))
              .set("convalidated", table.isValidated(constraint.getName()))
              .set("conrelid", table.getOid())
              .set("conislocal", true)
              .set("connoinherit", !(constraint instanceof ConstraintEntry.Check))
              .set("confupdtype", " ")
              .set("confdeltype", " ")
              .set("confmatchtype", " ");
      switch (constraint) {
        case ConstraintEntry.Key key ->
            row.set("contype", key.index().isPrimary() ? "p" : "u")
                .set("conindid", key.index().getOid())
                .set("convalidated", key.index().isPublished())
                .set(
                    "conkey",
                    RelationEntry.getAttributeNumbers(table, key.index().columnIndexes()));
        case ConstraintEntry.Check check -> {
          String text = check.check().expression();
          List<Integer> columnIndexes =
              StoredText.ofExpression(text).listColumnNames().stream()
                  .map(table::getColumnIndex)
                  .toList();
          row.set("contype", "c")
              .set("conbin", Definitions.addParentheses(text))
              .set(
                  "conkey",
                  columnIndexes.isEmpty()
                      ? null
                      : RelationEntry.getAttributeNumbers(table, columnIndexes));
        }
        case ConstraintEntry.Reference reference -> {
          TableDefinition.ForeignKey key = reference.key();
          row.set("contype", "f")
              .set("condeferrable", key.deferral() != Deferral.NOT_DEFERRABLE)
              .set("condeferred", key.deferral() == Deferral.INITIALLY_DEFERRED)
              .set("conindid", reference.getReferencedIndex().getOid())
              .set("confrelid", reference.referencedTable().getOid())
              .set("confupdtype", getActionCode(key.onUpdate()))
              .set("confdeltype", getActionCode(key.onDelete()))
              .set("confmatchtype", "s")
              .set("conkey", RelationEntry.getAttributeNumbers(table, key.columnIndexes()))
              .set(
                  "confkey",
                  RelationEntry.getAttributeNumbers(
                      reference.referencedTable(), key.referencedColumnIndexes()));
        }
      }
    }
  }

  private static String getActionCode(ReferentialAction action) {
    return switch (action) {
      case NO_ACTION -> "a";
      case RESTRICT -> "r";
      case CASCADE -> "c";
      case SET_NULL -> "n";
    };
  }
}
