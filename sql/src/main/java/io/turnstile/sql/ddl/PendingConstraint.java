package io.turnstile.sql.ddl;

import io.turnstile.sql.catalog.TableBuilder;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.executor.TableWriter;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.sql.parser.SchemaStatement;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * A check or a foreign key that is not validated.
 *
 * @param isNew whether a failed validation drops the constraint
 * @param notNullColumnIndex the column whose {@code NOT NULL} replaces the validated check
 */
record PendingConstraint(String name, long id, boolean isNew, OptionalInt notNullColumnIndex)
    implements PendingChange {
  static PendingConstraint declareConstraint(
      SchemaEditor editor,
      TableDefinition table,
      SchemaStatement.TableAction action,
      OptionalInt notNullColumnIndex) {
    String name = new ConstraintChanges(editor).declareConstraint(table, action);
    return new PendingConstraint(
        name,
        editor.getCatalog().getTable(table.name()).findUnvalidated(name).orElseThrow().id(),
        true,
        notNullColumnIndex);
  }

  static PendingConstraint declareNotNull(
      SchemaEditor editor, TableDefinition table, String columnName) {
    var check =
        new SchemaStatement.AddCheck(
            editor.chooseName(table, List.of(columnName), "not_null"),
            Identifiers.quoteIfNeeded(columnName) + " IS NOT NULL");
    return declareConstraint(
        editor, table, check, OptionalInt.of(table.getColumnIndex(columnName)));
  }

  @Override
  public boolean isDeclaredIn(TableDefinition table) {
    return table
        .unvalidatedConstraints()
        .contains(new TableDefinition.UnvalidatedConstraint(name, id));
  }

  @Override
  public TableDefinition getWrittenTable(TableDefinition table) {
    return TableBuilder.modify(
        table.retainConstraints(name::equals), this::replaceCheckWithNotNull);
  }

  @Override
  public void processRow(TableWriter writer, Frame frame, byte[] key, @Nullable Object[] row) {
    ConstraintChanges.validateRow(writer, frame, key, row);
  }

  @Override
  public void publishChange(SchemaEditor editor, TableDefinition table) {
    new ConstraintChanges(editor).markValidated(table.name(), name);
    editor.modifyTable(table.name(), this::replaceCheckWithNotNull);
  }

  private void replaceCheckWithNotNull(TableBuilder builder) {
    notNullColumnIndex.ifPresent(
        columnIndex -> {
          builder.checks().removeIf(check -> check.name().equals(name));
          builder.columns().set(columnIndex, builder.columns().get(columnIndex).withNotNull(true));
        });
  }

  @Override
  public void removeDeclaration(SchemaEditor editor, TableDefinition table) {
    if (isNew) {
      new ConstraintChanges(editor)
          .dropConstraint(table, new SchemaStatement.DropConstraint(name, false, false));
    }
  }
}
