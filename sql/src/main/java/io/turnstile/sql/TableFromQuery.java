package io.turnstile.sql;

import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.ddl.SchemaChanges;
import io.turnstile.sql.ddl.SchemaEditor;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.Parser;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.parser.SchemaStatement;
import io.turnstile.sql.type.Collation;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import io.turnstile.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code CREATE TABLE AS}: a {@code CREATE TABLE} with the columns of a query, and a load of its
 * rows.
 */
record TableFromQuery(
    SchemaStatement.CreateTable create,
    SchemaStatement.TableQuery source,
    SqlStatement query,
    EngineServices services) {
  private static final String TAG_WITHOUT_ROWS = "CREATE TABLE AS";

  TableFromQuery {
    if (query.getParameterCount() > 0) {
      throw SqlException.createUnsupported("a parameter in CREATE TABLE AS");
    }
  }

  /** Returns the command tag. The query is planned first, so that it cannot name the new table. */
  String execute(Transaction transaction, ExecutionContext context) {
    var catalog = new Catalog(transaction);
    String schemaName =
        services
            .createAuthorizer(transaction, context)
            .createResolver(catalog, context.getSearchPath())
            .chooseSchema(create.name())
            .name();
    if (!source.hasData()
        || catalog.findEntry(new ObjectName(schemaName, create.name().name())) != null) {
      createTable(query.describe(transaction, context).columns(), transaction, context);
      return TAG_WITHOUT_ROWS;
    }
    try (StatementResult rows =
        query.execute(transaction, new Object[0], context, StatementResult.ALL_ROWS)) {
      createTable(rows.getColumns(), transaction, context);
      try (var inserter =
          new CopyInserter(
              transaction,
              new QualifiedName(schemaName, create.name().name()),
              List.of(),
              context,
              services)) {
        for (@Nullable Object[] row = rows.nextRow(); row != null; row = rows.nextRow()) {
          inserter.insertRow(row);
        }
        return "SELECT " + inserter.finish();
      }
    }
  }

  private void createTable(
      List<ResultColumn> columns, Transaction transaction, ExecutionContext context) {
    if (source.columnNames().size() > columns.size()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "too many column names were specified");
    }
    List<SchemaStatement.TableAction> elements = new ArrayList<>();
    for (ResultColumn column : columns) {
      String name =
          elements.size() < source.columnNames().size()
              ? source.columnNames().get(elements.size())
              : column.name();
      elements.add(
          new SchemaStatement.AddColumn(
              name, nameType(name, column), false, null, false, null, List.of(), false));
    }
    var _ =
        SchemaChanges.execute(
            new SchemaStatement.CreateTable(create.name(), create.isIfNotExists(), elements, null),
            new SchemaEditor(transaction, context, services));
  }

  private static ExpressionSyntax.TypeName nameType(String columnName, ResultColumn column) {
    SqlType type = column.type();
    if (type.getScalarType().getCategory() == SqlType.Category.PSEUDO) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "column \"" + columnName + "\" has pseudo-type " + type);
    }
    ExpressionSyntax.TypeName name =
        Parser.parseTypeName(
            type.getScalarType().getKind() == SqlType.Kind.ENUM
                ? type.getScalarType().getEnumType().fullName().formatQualified()
                    + (type.isArray() ? "[]" : "")
                : TypeModifiers.formatType(type, column.typeModifier()));
    return column.collation() == Collation.DEFAULT ? name : name.withCollation(column.collation());
  }
}
