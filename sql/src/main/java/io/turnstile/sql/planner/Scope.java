package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.sql.parser.QualifiedName;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names visible at one point of a statement; inner names hide those of {@code parent}. */
record Scope(@Nullable Scope parent, Namespace namespace, Map<String, CommonTable> commonTables) {
  static final Scope EMPTY = new Scope(null, Namespace.EMPTY, Map.of());

  Scope enter(Namespace innerNamespace) {
    return new Scope(this, innerNamespace, Map.of());
  }

  @Nullable CommonTable findCommonTable(String name) {
    CommonTable table = commonTables.get(name);
    return table != null || parent == null ? table : parent.findCommonTable(name);
  }

  Namespace.Field resolveColumn(@Nullable QualifiedName tableName, String columnName) {
    Namespace.Field field =
        tableName == null
            ? findField(columnName)
            : Namespace.findField(resolveTable(tableName).fields(), columnName);
    if (field != null) {
      return field;
    }
    if (tableName == null && hasTable(columnName)) {
      throw SqlException.createUnsupported("a whole-row reference outside a JSON function");
    }
    if (Identifiers.isSystemColumn(columnName) && !namespace.tables().isEmpty()) {
      throw SqlException.createUnsupported("the system column " + columnName);
    }
    String name = tableName == null ? "\"" + columnName + "\"" : tableName + "." + columnName;
    throw new SqlException(SqlState.UNDEFINED_COLUMN, "column " + name + " does not exist");
  }

  Namespace.Table resolveTable(QualifiedName name) {
    Namespace.Table table = findTable(name);
    if (table == null) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"" + name + "\"");
    }
    return table;
  }

  Optional<Namespace.Table> findOwner(Namespace.Field field) {
    return listScopes()
        .flatMap(scope -> scope.namespace.tables().stream())
        .filter(table -> table.fields().contains(field))
        .findFirst();
  }

  /**
   * Returns the scope of the nullable side of an outer join, which cannot read a recursive query's
   * working table.
   */
  Scope enterNullableSide() {
    Map<String, CommonTable> hiddenTables = new HashMap<>();
    listScopes()
        .flatMap(scope -> scope.commonTables.keySet().stream())
        .filter(name -> findCommonTable(name) instanceof CommonTable.WorkingTable)
        .forEach(
            name ->
                hiddenTables.put(
                    name,
                    new CommonTable.Unavailable(
                        SqlState.INVALID_RECURSION,
                        "recursive reference to query \""
                            + name
                            + "\" must not appear within an outer join")));
    return new Scope(this, Namespace.EMPTY, hiddenTables);
  }

  private Stream<Scope> listScopes() {
    return Stream.iterate(this, Objects::nonNull, Scope::parent);
  }

  Namespace.@Nullable Field findField(String name) {
    Namespace.Field field = Namespace.findField(namespace.fields(), name);
    return field != null || parent == null ? field : parent.findField(name);
  }

  boolean hasTable(String name) {
    return listScopes().anyMatch(scope -> scope.namespace.hasTable(name));
  }

  private Namespace.@Nullable Table findTable(QualifiedName name) {
    Namespace.Table table = namespace.findTable(name);
    return table != null || parent == null ? table : parent.findTable(name);
  }
}
