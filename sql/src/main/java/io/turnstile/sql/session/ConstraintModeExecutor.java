package io.turnstile.sql.session;

import io.turnstile.sql.DeferredConstraints.ConstraintName;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.Schemas;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.parser.SchemaStatement;
import java.util.ArrayList;
import java.util.List;

/** Executes {@code SET CONSTRAINTS}. */
final class ConstraintModeExecutor {
  private final StatementContext context;
  private final TransactionBlock block;
  private final SessionCatalog sessionCatalog;

  ConstraintModeExecutor(
      StatementContext context, TransactionBlock block, SessionCatalog sessionCatalog) {
    this.context = context;
    this.block = block;
    this.sessionCatalog = sessionCatalog;
  }

  void setConstraints(Command.SetConstraints set) {
    List<ConstraintName> foreignKeys = new ArrayList<>();
    for (QualifiedName writtenName : set.names()) {
      String name = writtenName.name();
      List<TableDefinition> tables =
          sessionCatalog.readCatalog(catalog -> listTablesWithConstraint(catalog, writtenName));
      if (tables.isEmpty()) {
        throw new SqlException(
            SqlState.UNDEFINED_OBJECT, "constraint \"" + name + "\" does not exist");
      }
      if (set.isDeferred()
          && tables.stream()
              .flatMap(table -> table.findForeignKey(name).stream())
              .allMatch(key -> key.deferral() == SchemaStatement.Deferral.NOT_DEFERRABLE)) {
        throw new SqlException(
            SqlState.WRONG_OBJECT_TYPE, "constraint \"" + name + "\" is not deferrable");
      }
      tables.stream()
          .filter(table -> table.findForeignKey(name).isPresent())
          .forEach(table -> foreignKeys.add(new ConstraintName(table.fullName(), name)));
    }
    if (set.names().isEmpty()) {
      context.getDeferredConstraints().setModeOfAll(set.isDeferred());
    } else {
      context.getDeferredConstraints().setMode(foreignKeys, set.isDeferred());
    }
    block.checkDueConstraints();
  }

  /** Returns those of the first schema that has any. */
  private List<TableDefinition> listTablesWithConstraint(Catalog catalog, QualifiedName name) {
    Catalog inspected = catalog.toInspection();
    String writtenSchemaName = name.schemaName();
    return (writtenSchemaName == null
            ? context.getSearchPath().schemaNames()
            : List.of(Schemas.getSchema(inspected.getReader(), writtenSchemaName).name()))
        .stream()
            .map(
                schemaName ->
                    inspected.listMemberNames(schemaName).stream()
                        .filter(
                            member ->
                                inspected.findEntry(member) instanceof TableDefinition table
                                    && table.hasConstraint(name.name()))
                        .map(catalog::getTable)
                        .toList())
            .filter(tables -> !tables.isEmpty())
            .findFirst()
            .orElse(List.of());
  }
}
