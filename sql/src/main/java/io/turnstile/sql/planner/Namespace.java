package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.parser.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names that a part of {@code FROM} defines.
 *
 * @param tables the targets of qualified names
 * @param fields the targets of unqualified names and of {@code *}
 */
record Namespace(List<Table> tables, List<Field> fields) {
  static final Namespace EMPTY = new Namespace(List.of(), List.of());

  /** A column; {@code *} omits a hidden one. */
  record Field(String name, Expression expression, boolean isHidden) {
    Field(String name, Expression expression) {
      this(name, expression, false);
    }
  }

  /**
   * A relation, which {@code isNullable} on the inner side of an outer join.
   *
   * @param schemaName null unless {@code name} is that of a stored relation, which can be qualified
   * @param rowFields the fields under the names that a whole-row reference gives them
   * @param isScalar whether a whole-row reference is the value of its only field, not a record
   */
  record Table(
      @Nullable String schemaName,
      String name,
      List<Field> fields,
      List<Field> rowFields,
      boolean isNullable,
      boolean isScalar) {}

  static List<Field> retainVisible(List<Field> fields) {
    return fields.stream().filter(field -> !field.isHidden).toList();
  }

  Namespace toNullable() {
    return new Namespace(
        tables.stream()
            .map(
                table ->
                    new Table(
                        table.schemaName,
                        table.name,
                        table.fields,
                        table.rowFields,
                        true,
                        table.isScalar))
            .toList(),
        fields);
  }

  /** Declares that the only table is a relation of {@code schemaName}, without an alias. */
  Namespace withSchema(String schemaName) {
    Table table = tables.getFirst();
    return new Namespace(
        List.of(
            new Table(
                schemaName,
                table.name,
                table.fields,
                table.rowFields,
                table.isNullable,
                table.isScalar)),
        fields);
  }

  /** Declares that the only table is a function whose result is not a record. */
  Namespace toScalar() {
    Table table = tables.getFirst();
    return new Namespace(
        List.of(
            new Table(
                table.schemaName,
                table.name,
                table.fields,
                table.rowFields,
                table.isNullable,
                true)),
        fields);
  }

  /** Returns the namespace of one table, whose leading columns {@code alias} can rename. */
  static Namespace of(Statement.Alias alias, List<Field> fields) {
    if (alias.columnNames().size() > fields.size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "table \"%s\" has %d columns available but %d columns specified"
              .formatted(alias.name(), fields.size(), alias.columnNames().size()));
    }
    List<Field> renamedFields = new ArrayList<>(fields);
    for (int i = 0; i < alias.columnNames().size(); i++) {
      renamedFields.set(i, new Field(alias.columnNames().get(i), fields.get(i).expression));
    }
    return new Namespace(
        List.of(new Table(null, alias.name(), renamedFields, renamedFields, false, false)),
        renamedFields);
  }

  /** Like {@link #of} for a table or view, whose row type keeps its own field names. */
  static Namespace ofNamedRowType(Statement.Alias alias, List<Field> fields) {
    List<Field> renamedFields = of(alias, fields).fields;
    return new Namespace(
        List.of(new Table(null, alias.name(), renamedFields, fields, false, false)), renamedFields);
  }

  Namespace concatenate(Namespace other) {
    for (Table table : other.tables) {
      if (!table.name.isEmpty() && tables.stream().anyMatch(own -> haveSameName(own, table))) {
        throw new SqlException(
            SqlState.DUPLICATE_ALIAS, "table name \"" + table.name + "\" specified more than once");
      }
    }
    return new Namespace(
        Stream.concat(tables.stream(), other.tables.stream()).toList(),
        Stream.concat(fields.stream(), other.fields.stream()).toList());
  }

  private static boolean haveSameName(Table first, Table second) {
    return first.name.equals(second.name)
        && (first.schemaName == null
            || second.schemaName == null
            || first.schemaName.equals(second.schemaName));
  }

  boolean hasTable(String name) {
    return tables.stream().anyMatch(table -> table.name.equals(name));
  }

  @Nullable Table findTable(QualifiedName name) {
    Table result = null;
    for (Table table : tables) {
      if (table.name.equals(name.name())
          && (name.schemaName() == null || name.schemaName().equals(table.schemaName))) {
        if (result != null) {
          throw new SqlException(
              SqlState.AMBIGUOUS_ALIAS, "table reference \"" + name + "\" is ambiguous");
        }
        result = table;
      }
    }
    return result;
  }

  static @Nullable Field findField(List<Field> fields, String name) {
    Field result = null;
    for (Field field : fields) {
      if (field.name.equals(name)) {
        if (result != null) {
          throw new SqlException(
              SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name + "\" is ambiguous");
        }
        result = field;
      }
    }
    return result;
  }

  BitSet getSlots() {
    var slots = new BitSet();
    tables.forEach(table -> table.fields.forEach(field -> field.expression.collectSlots(slots)));
    return slots;
  }
}
