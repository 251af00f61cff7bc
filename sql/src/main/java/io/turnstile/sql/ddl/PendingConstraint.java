package io.turnstile.sql.ddl;

import io.turnstile.sql.catalog.TableBuilder;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.executor.TableWriter;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.sql.parser.SchemaStatement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * A check or a foreign key that is not validated.
 *
 * @param definition the check or foreign key as it was declared
 * @param isNew whether a failed validation drops the constraint
 * @param notNullColumnIndex the column whose {@code NOT NULL} replaces the validated check
 */
record PendingConstraint(Object definition, long id, boolean isNew, OptionalInt notNullColumnIndex)
    implements PendingChange.OfRows {
  /** Returns the validation of the constraint {@code name}, unless it is validated or absent. */
  static Optional<PendingConstraint> findUnvalidated(
      TableDefinition table, String name, boolean isNew, OptionalInt notNullColumnIndex) {
    return table
        .findUnvalidated(name)
        .map(
            constraint ->
                new PendingConstraint(
                    Objects.requireNonNull(listDefinitions(table).get(name)),
                    constraint.id(),
                    isNew,
                    notNullColumnIndex));
  }

  private static Map<String, Object> listDefinitions(TableDefinition table) {
    Map<String, Object> definitions = new HashMap<>();
    table.checks().forEach(check -> definitions.put(check.name(), check));
    table.foreignKeys().forEach(key -> definitions.put(key.name(), key));
    return definitions;
  }

  static PendingConstraint declareConstraint(
      SchemaEditor editor,
      TableDefinition table,
      SchemaStatement.TableAction action,
      OptionalInt notNullColumnIndex) {
    String name = new ConstraintChanges(editor).declareProvisionalConstraint(table, action);
    return findUnvalidated(
            editor.getCatalog().getTable(table.fullName()), name, true, notNullColumnIndex)
        .orElseThrow();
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

  /**
   * Returns the present name of the constraint, which a rename can change. After a concurrent
   * {@code VALIDATE CONSTRAINT} it has no ID, and is found by its definition.
   */
  private Optional<String> findName(TableDefinition table) {
    return table.unvalidatedConstraints().stream()
        .filter(constraint -> constraint.id() == id)
        .map(TableDefinition.UnvalidatedConstraint::name)
        .findAny()
        .or(
            () ->
                listDefinitions(table).entrySet().stream()
                    .filter(entry -> entry.getValue().equals(definition))
                    .map(Map.Entry::getKey)
                    .filter(table::isValidated)
                    .findAny());
  }

  @Override
  public boolean isDeclaredIn(TableDefinition table) {
    return findName(table).isPresent();
  }

  @Override
  public TableDefinition getWrittenTable(TableDefinition table) {
    String name = findName(table).orElseThrow();
    return TableBuilder.modify(
        table.retainConstraints(name::equals), builder -> replaceCheckWithNotNull(builder, name));
  }

  @Override
  public void processRow(TableWriter writer, Frame frame, byte[] key, @Nullable Object[] row) {
    ConstraintChanges.validateRow(writer, frame, key, row);
  }

  @Override
  public void publishChange(SchemaEditor editor, TableDefinition table) {
    String name = findName(table).orElseThrow();
    new ConstraintChanges(editor).markValidated(table.fullName(), name);
    editor.modifyTable(table.fullName(), builder -> replaceCheckWithNotNull(builder, name));
  }

  private void replaceCheckWithNotNull(TableBuilder builder, String name) {
    notNullColumnIndex.ifPresent(
        columnIndex -> {
          builder.checks().removeIf(check -> check.name().equals(name));
          builder.columns().set(columnIndex, builder.columns().get(columnIndex).withNotNull(true));
        });
  }

  @Override
  public void removeDeclaration(SchemaEditor editor, TableDefinition table) {
    String name = findName(table).orElseThrow();
    if (isNew && !table.isValidated(name)) {
      new ConstraintChanges(editor)
          .dropConstraint(table, new SchemaStatement.DropConstraint(name, false, false));
    } else {
      table
          .findUnvalidated(name)
          .filter(constraint -> constraint.isValidating() && !constraint.isProvisional())
          .ifPresent(
              constraint ->
                  new ConstraintChanges(editor).endValidation(table.fullName(), constraint));
    }
  }
}
